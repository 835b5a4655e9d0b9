package corpus

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

// nativeProgram is a handler with the barrier that it must have.
type nativeProgram struct {
	handler string
	// cause matches the barriers. It is empty for a program that must keep its full snapshot.
	cause         string
	acceptedSites []string
}

func checkNativePrograms(t *testing.T, s *suite, programs []nativeProgram) {
	t.Parallel()
	for _, program := range programs {
		t.Run(program.handler, func(t *testing.T) {
			t.Parallel()
			f := s.newFunction(t, program.handler)
			f.spec.AcceptedSites = program.acceptedSites
			requireFreshDraws(t, f, deployWithCause(t, f, program.cause))
		})
	}
}

// deployWithCause requires barriers that match cause, or a full snapshot if cause is empty.
func deployWithCause(t *testing.T, f *function, cause string) deployment {
	if cause == "" {
		return f.deployAs(barrier.Full)
	}
	selected := f.deploy()
	require.NotEqual(t, barrier.Full, selected.Mode)
	require.Regexp(t, cause, fmt.Sprint(selected.causes))
	return selected
}

// requireFreshDraws compares the first answer of several sandboxes with those of two fresh processes. A value on which
// those agree must be the same, and any other must be unique. Values that are equal in both must be equal in each sandbox.
func requireFreshDraws(t *testing.T, f *function, selected deployment) {
	sandboxCount := 3
	if selected.Mode == barrier.Full { // a renewal may have few bits, or a race
		sandboxCount = 30
		if slices.Contains([]string{"random", "used"}, f.spec.Handler) { // these use every generator of their language
			sandboxCount = 100
		}
	}
	first, second := listAnswerValues(t, f.boot()), listAnswerValues(t, f.boot())
	seenValues := map[[2]string]bool{}
	for range sandboxCount {
		values, valuesByOrigin := listAnswerValues(t, selected.restore()), map[[2]string]string{}
		require.Len(t, values, len(first))
		for path, value := range values {
			origin := [2]string{first[path], second[path]}
			if origin[0] == origin[1] {
				require.Equal(t, origin[0], value, "constant value %s", path)
				continue
			} else if expected, isRepeated := valuesByOrigin[origin]; isRepeated {
				require.Equal(t, expected, value, "value %s equals another one in a fresh process", path)
			}
			require.False(t, seenValues[[2]string{path, value}], "value %s repeats", path)
			seenValues[[2]string{path, value}], valuesByOrigin[origin] = true, value
		}
	}
}

// listAnswerValues returns the scalars of the first answer of p by their path, and kills p.
func listAnswerValues(t *testing.T, p process) map[string]string {
	defer p.Kill()
	values := map[string]string{}
	var addValue func(path string, encoded json.RawMessage)
	addValue = func(path string, encoded json.RawMessage) {
		switch encoded[0] {
		case '[':
			for index, element := range decodeJSON[[]json.RawMessage](t, string(encoded)) {
				addValue(fmt.Sprint(path, "/", index), element)
			}
		case '{':
			for name, element := range decodeJSON[map[string]json.RawMessage](t, string(encoded)) {
				addValue(path+"/"+name, element)
			}
		default:
			values[path] = string(encoded)
		}
	}
	addValue("", json.RawMessage(p.call("1")))
	require.NotEmpty(t, values)
	return values
}

func TestGoSandboxesDrawAsFreshProcessesDo(t *testing.T) {
	checkNativePrograms(t, golang, []nativeProgram{
		{handler: "unused_seeds"},
		{handler: "stack_limit_seeds"},
		{handler: "equal_seeds"},
		{handler: "derived_seed"},
		{handler: "false_pcgs"},
		{handler: "random", cause: `^\[main\.newRandom\S* \(platform\.go:\d+\) from main\.\S+ \(\w+\.go:\d+\): a random value`},
		{handler: "random", acceptedSites: []string{"platform.go"}},
		{handler: "variable_seeds", cause: `seeds\.go:\d+.*values of a generator`},
		{handler: "small_drawn_seed", cause: "newSmallDrawnSeed.*a random value"},
		{handler: "overlapping_seeds", cause: "while another seed did not"},
		{handler: "late_draws", cause: `unix\.Getrandom.* a random value main\.newLateDraws`},
		{handler: "many_equal_seeds", cause: "share a variable seed"},
		{handler: "many_sources", cause: "over 25000 generators"},
		{handler: "clock_chacha8", cause: "NewChaCha8.*cannot renew"},
		{handler: "draw_before_seed", cause: `seeds\.go:\d+.*a random value`},
		{handler: "catalog"},
		{handler: "static_pcg", cause: "NewPCG.*cannot renew"},
		{handler: "bare_pcg", cause: "NewPCG.*cannot renew"},
		{handler: "used_bare_pcg", cause: "NewPCG: values of a generator"},
		{handler: "unused_pcg", cause: "NewPCG.*cannot renew"},
		{handler: "used_pcg", cause: "NewPCG: values of a generator"},
		{handler: "used_pcg", acceptedSites: []string{"NewPCG"}},
		{handler: "unknown_state", cause: "fillPool.*newChaCha8.*newPCG.*readTable"},
		{handler: "unknown_seeds", cause: "a random value"},
		{handler: "unknown_seeds", acceptedSites: []string{"seeds.go", "NewPCG"}},
		{handler: "constant_seeds", acceptedSites: []string{"seeds.go"}},
		{handler: "late_source", acceptedSites: []string{"seeds.go"}},
		{handler: "leftover_counts", acceptedSites: []string{"seeds.go"}},
		{handler: "pools", acceptedSites: []string{"pools.go"}},
	})
}

func TestDrawnSeedThatTheFunctionKeepsIsNotShared(t *testing.T) {
	t.Parallel()
	selected := golang.newFunction(t, "kept_seed").deploy()
	first, second := selected.restore().call("0"), selected.restore().call("0")
	knownfailure.Expect(t, "copies share a drawn number that has also seeded a source", func(t require.TestingT) { require.NotEqual(t, first, second) })
}

func TestPCGWithTheTimeAsItsSecondSeedIsNotShared(t *testing.T) {
	t.Parallel()
	selected := golang.newFunction(t, "second_seed_pcg").deploy()
	first, second := selected.restore().call("0"), selected.restore().call("0")
	knownfailure.Expect(t, "copies share a bare PCG whose second seed is the time", func(t require.TestingT) { require.NotEqual(t, first, second) })
}

func TestStaticTimestampIsNotTakenForAPCG(t *testing.T) {
	t.Parallel()
	selected := golang.newFunction(t, "static_timestamp").deploy()
	knownfailure.Expect(t, "a timestamp and a number are taken for a PCG", func(t require.TestingT) { require.Empty(t, selected.causes) })
}

func TestCopiesRenewSeedsInWholeSeconds(t *testing.T) {
	t.Parallel()
	for _, f := range []*function{golang.newFunction(t, "seconds_seed"), newCtypesFunction(t, "libc.srand(int(time.time()))", `{"rand": draw()}`)} {
		requireUniqueDrawsOfCopies(t, f.deployAs(barrier.Full).restore, 5)
	}
}

// newCtypesFunction stands for an extension module: it calls the C library from native code.
func newCtypesFunction(t *testing.T, initialization, answer string) *function {
	return python.newInlineFunction(t, ".py", strings.Join([]string{
		"import ctypes, os, sqlite3, subprocess, time",
		"libc, buffer, SYS_GETRANDOM = ctypes.CDLL(None), ctypes.create_string_buffer(32), 318",
		"def draw(): return libc.rand() << 31 | libc.rand()",
		"def make_many_calls(): return [os.getppid() for _ in range(100_000)]",
		initialization, "def handler(event, context): return " + answer,
	}, "\n"))
}

func TestNativeCodeDrawsAsInAFreshProcess(t *testing.T) {
	t.Parallel()
	const openDatabase = "database = sqlite3.connect('/tmp/db'); database.execute('create table t (id default (randomblob(16)))')"
	const fromBuffer, fromKey, byExtension, byDevice = "buffer.raw.hex()", "key.hex()", `\(libffi\.so`, "a read of /dev/urandom"
	for name, program := range map[string]struct{ initialization, answer, cause string }{
		"constant srand":        {"libc.srand(sum(range(9999))); draw()", "draw()", ""},
		"variable srand":        {"for _ in range(2000): libc.srand(7)\nlibc.srand(time.time_ns())", "draw()", ""},
		"SQLite journal":        {openDatabase, "database.execute('select random(), hex(randomblob(128))').fetchone()", ""},
		"SQLite random":         {"key = sqlite3.connect(':memory:').execute('select random()').fetchone()", "key", "random.. or randomblob.. of SQLite"},
		"SQLite default":        {openDatabase + "; database.execute('insert into t default values')", "database.execute('select hex(id) from t').fetchone()", "of SQLite"},
		"first draw of OpenSSL": {"import _hashlib; ctypes.CDLL(_hashlib.__file__).RAND_bytes(buffer, 32)", fromBuffer, "OpenSSL's generator"},
		"OpenSSL for TLS":       {"import ssl; ssl.create_default_context()", "ssl.RAND_bytes(16).hex()", ""},
		"OpenSSL":               {"import ssl, _ssl; ssl.create_default_context(); ctypes.CDLL(_ssl.__file__).RAND_bytes(buffer, 32)", fromBuffer, "OpenSSL's generator " + byExtension},
		"quiet subprocess":      {"key = subprocess.check_output('echo 1 | cat', shell=True)", fromKey, ""},
		"rand":                  {"libc.srand(time.time_ns()); key = draw()", "key", "srand: values of a generator"},
		"small drawn seed":      {"libc.getrandom(buffer, 1, 0); libc.srand(buffer.raw[0] % 2)", "draw() > 0", byExtension},
		"getrandom":             {"make_many_calls(); libc.getrandom(buffer, 32, 0)", fromBuffer, byExtension},
		"getentropy":            {"libc.getentropy(buffer, 16)", fromBuffer, byExtension},
		"arc4random":            {"libc.arc4random_buf(buffer, 16)", fromBuffer, byExtension},
		"system call":           {"make_many_calls(); libc.syscall(SYS_GETRANDOM, buffer, 32, 0)", fromBuffer, byExtension},
		"device":                {"device = os.open('/dev/urandom', os.O_RDONLY); make_many_calls(); key = os.read(device, 32)", fromKey, byDevice},
		"duplicate":             {"key = os.read(os.dup(os.open('/dev/random', os.O_RDONLY)), 16)", fromKey, byDevice},
		"subprocess":            {"key = subprocess.check_output('head -c 16 </dev/urandom', shell=True)", fromKey, "subprocess head"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newCtypesFunction(t, program.initialization, program.answer)
			requireFreshDraws(t, f, deployWithCause(t, f, program.cause))
		})
	}
}

func TestReadOfTheRandomDeviceByAThreadIsABarrier(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".mjs", `
import { openSync, read } from "node:fs";
const key = Buffer.alloc(16);
await new Promise((resolve) => read(openSync("/dev/urandom"), key, 0, 16, null, resolve));
export const handler = async () => key.toString("hex");`)
	requireFreshDraws(t, f, deployWithCause(t, f, "a read of /dev/urandom"))
}

func TestSeedThatTwoInitializationsShareIsKept(t *testing.T) {
	t.Parallel()
	restore := newCtypesFunction(t, "libc.srand(int(time.time()) >> 30)", "draw()").deployAs(barrier.Full).restore
	require.Equal(t, restore().call("0"), restore().call("0"))
}

func TestSignalInterruptsTheOpenOfANamedPipe(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `
import os, signal
def interrupt(*_): raise TimeoutError
def handler(event, context):
    os.chdir("/tmp"); os.mkfifo(event); signal.signal(signal.SIGALRM, interrupt)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        open(event, "w")
    except TimeoutError: return "interrupted"`)
	sandbox := f.deployAs(barrier.Full).restore()
	for _, path := range []string{`"/tmp/absolute"`, `"relative"`} {
		require.Equal(t, `"interrupted"`, sandbox.call(path))
	}
}
