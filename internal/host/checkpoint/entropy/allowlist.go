package entropy

import (
	"regexp"
	"strings"

	"golang.org/x/sys/unix"
)

// harmlessGoFunction matches the functions whose draws, and those of their callees, reach no answer.
var harmlessGoFunction = regexp.MustCompile(`^(` + strings.Join([]string{
	// Values of one connection: nonces, keys and the jitter of its lifetime.
	`crypto/tls\.`,
	`github\.com/jackc/(pgx|pgconn)[./]`,
	`github\.com/lib/pq[./]`,
	// Values of one request: invocation IDs, boundaries, the jitter of retries and the choice of a server.
	`github\.com/aws/aws-sdk-go-v2/aws(/middleware\.\(?\*?ClientRequestID|/retry\.|\.\(\*CredentialsCache\))`,
	`github\.com/aws/aws-sdk-go/(internal/sdkrand|aws/client)\.`,
	`github\.com/(redis/go-redis|go-redis/redis)[./]`,
	`mime/multipart\.`,
	// The reserved version that a QUIC server offers. Gin links this package.
	`github\.com/quic-go/quic-go/internal/protocol\.init`,
	// The shape of a skip list, and the sampling of reads.
	`github\.com/cockroachdb/pebble[./]`,
	// The bases of a primality test are a function of the number.
	`math/big\.`,
}, "|") + `)`)

// goDrawHelper matches the packages outside the standard library whose caller decides whether a draw is harmless.
var goDrawHelper = regexp.MustCompile(`^(github\.com/aws/(smithy-go|aws-sdk-go-v2/internal)/rand|golang\.org/x/exp/rand)\.`)

// harmlessOpenSSLFunction matches the functions whose draws from OpenSSL's generator, and those of their callees, reach no answer.
var harmlessOpenSSLFunction = regexp.MustCompile(`^(` + strings.Join([]string{
	// Values of one TLS connection, and the keys of a context's session tickets.
	`SSL_`, `_ZN4node6crypto13SecureContext4InitE`,
	// Blinding, and the bases of a primality test, as when a private key is loaded. A new key is drawn outside these.
	`BN_BLINDING_`, `EC_POINTs?_`, `BN_check_prime`, `BN_is_prime`, `RSA_check_key`, `EVP_PKEY_(\w+_)?check`,
	// These seed a generator, and return no value.
	`RAND_(add|poll|seed|status)$`,
	// V8 seeds its own generators, whose only visible values are those of the Math.random that the bootstrap replaces.
	`_ZN2v84base21RandomNumberGeneratorC`,
}, "|") + `)`)

// harmlessNativeDraw describes draws by native code that reach no answer, or whose generator reseeds itself in a copy.
type harmlessNativeDraw struct {
	// file matches the name of the caller's file, and text is in that file.
	file *regexp.Regexp
	text string
	// loadedFile is the name of another file that the process must have mapped.
	loadedFile string
	// byteCount is the length of each draw, and maxCount the number of draws. 0 matches any.
	byteCount     uint64
	maxCount      int
	isOpenSSLSeed bool
}

var (
	anyFile      = regexp.MustCompile(``)
	dotnetNative = regexp.MustCompile(`^libSystem\.Native\.so`)
)

var harmlessNativeDraws = []harmlessNativeDraw{
	// The seeds of OpenSSL, whose draws recordProcessIDRead judges.
	{file: openSSLFile, isOpenSSLSeed: true},
	{file: anyFile, text: "OpenSSL", byteCount: 48, isOpenSSLSeed: true},
	// libpq loads these. GnuTLS probes the system call, and Kerberos keeps no generator.
	{file: regexp.MustCompile(`^libgnutls[-.]`), byteCount: 1},
	{file: regexp.MustCompile(`^lib(k5crypto|krb5)[-.]`)},
	// Ruby's securerandom probes the system call when it is loaded.
	{file: regexp.MustCompile(`^(lib)?ruby`), byteCount: 1, maxCount: 1},
	// sodium_init probes the system call and draws a canary.
	{file: anyFile, text: "sodium_init", byteCount: 16, maxCount: 2},
	// Hash seeds, and the order of free lists.
	{file: anyFile, text: "ahash", byteCount: 64},
	{file: anyFile, text: "mimalloc: ", byteCount: 32},
	{file: regexp.MustCompile(`^(libexpat|pyexpat|libxml2)[-.]`), byteCount: 8},
	{file: regexp.MustCompile(`^(lib)?(python|ruby)`), byteCount: hashSeedBytes, maxCount: 1},
	{file: dotnetNative, byteCount: 4, maxCount: 1},
	{file: dotnetNative, byteCount: 8, maxCount: 1},
	// Activity, which HttpClient initializes, keeps two GUIDs for its obsolete hierarchical IDs.
	{file: dotnetNative, loadedFile: "System.Diagnostics.DiagnosticSource.dll", byteCount: 16, maxCount: 2},
	// The virtual machine's own identifiers, and the seeds of generators that xoshiroCount counts.
	{file: regexp.MustCompile(`^libcoreclr\.so`)},
	{file: dotnetNative, byteCount: xoshiroStateBytes},
}

// hashSeedBytes is what Python and Ruby draw when they start.
const hashSeedBytes = 24

// isRustHashSeed recognizes the keys of Rust's HashMap, the only common use of GRND_INSECURE.
func isRustHashSeed(byteCount, flags uint64) bool {
	return byteCount == 16 && flags == unix.GRND_INSECURE
}

// isStartupDraw recognizes a subprocess's getrandom for a key of malloc or a hash seed. Its caller is not known.
func isStartupDraw(byteCount, flags uint64) bool {
	return isRustHashSeed(byteCount, flags) || flags == unix.GRND_NONBLOCK && (byteCount == 8 || byteCount == hashSeedBytes)
}
