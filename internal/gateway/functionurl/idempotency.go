package functionurl

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// An anonymous caller can neither read nor occupy an ID without the first prefix.
const (
	anonymousIDPrefix     = "url:"
	authenticatedIDPrefix = "url-token:"
)

var (
	plainKeyPattern = regexp.MustCompile(`^[A-Za-z0-9_.:-]{1,200}$`)
	// credentialMarkers are the parts of a header's name that mark its value as a credential.
	credentialMarkers = []string{"auth", "cookie", "token", "key", "session", "secret", "jwt", "password"}
)

// chooseInvocationID derives the ID from the request's key. An ID that it returned is a key for that same ID.
func (x *exchange) chooseInvocationID() string {
	prefix := anonymousIDPrefix
	if x.getCallerKind() == wire.CallerKind_CALLER_KIND_AUTHENTICATED_URL {
		prefix = authenticatedIDPrefix
	}
	switch key := strings.TrimPrefix(x.r.Header.Get(api.HeaderIdempotencyKey), prefix); {
	case key == "":
		return prefix + uuid.NewString()
	case plainKeyPattern.MatchString(key) && !x.Tokens.IsToken(key):
		return prefix + key
	default:
		return fmt.Sprintf("%s%x", prefix, sha256.Sum256([]byte(key)))
	}
}

// hashRequest covers what must be equal in a retry. Credentials are part of it and not of the ID, so a retry
// with other credentials is refused: it neither reads the first result nor runs a second time.
func hashRequest(r *http.Request, body []byte) []byte {
	hash := sha256.New()
	fmt.Fprintf(hash, "function URL %q %q %q\n", r.Method, getRawPath(r), r.URL.RawQuery)
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		lowerName := strings.ToLower(name)
		isCredential := slices.ContainsFunc(credentialMarkers, func(marker string) bool { return strings.Contains(lowerName, marker) })
		switch {
		case name == "Cookie":
			fmt.Fprintf(hash, "%s %q\n", name, slices.Sorted(slices.Values(splitCookies(r.Header[name]))))
		case isCredential && name != api.HeaderIdempotencyKey:
			fmt.Fprintf(hash, "%s %q\n", name, r.Header[name])
		}
	}
	fmt.Fprintln(hash)
	hash.Write(body)
	return hash.Sum(nil)
}
