//go:build thirdparty

package corpus

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

func newGoSuite(module string, buildFlags ...string) *suite {
	return newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		return runCommand("go", append([]string{"build", "-C", "testdata/" + module, "-o", filepath.Join(directory, "bootstrap")}, buildFlags...)...)
	})
}

func TestGoLibrariesDrawAsInAFreshProcess(t *testing.T) {
	t.Parallel()
	for name, libraries := range map[string]*suite{
		"stripped": newGoSuite("go_libraries", "-ldflags=-s -w", "-trimpath"),
		"pie":      newGoSuite("go_libraries", "-ldflags=-s -w -linkmode=external", "-buildmode=pie"),
	} {
		t.Run(name, func(t *testing.T) {
			checkNativePrograms(t, libraries, []nativeProgram{
				{handler: "imported"},
				{handler: "used", cause: `gofrs/uuid.* from main\.\w+ \(main\.go:\d+\)`},
				{handler: "used", acceptedSites: []string{"github.com"}},
			})
		})
	}
}

func TestJavaSandboxesDrawAsFreshProcessesDo(t *testing.T) {
	checkNativePrograms(t, java, []nativeProgram{
		{handler: "constant_seeds", acceptedSites: []string{"SplittableRandom"}},
		{handler: "derived_seed"},
		{handler: "equal_seeds"},
		{handler: "subclass", acceptedSites: []string{"Random"}},
		{handler: "algorithms", acceptedSites: []string{"jdk.random"}},
		{handler: "tls_context"},
		{handler: "unused_randoms"},
		{handler: "used_random", cause: "java.util.Random: a random value"},
		{handler: "used_thread_local", cause: "ThreadLocalRandom: a random value"},
		{handler: "used_splittable", cause: "SplittableRandom"},
		{handler: "key_after_tls", cause: "SecureRandom in Main"},
		{handler: "instance_id", cause: "UUID.randomUUID"},
		{handler: "key", cause: "SecureRandom in Main"},
		{handler: "random", cause: "Math.random"},
		{handler: "random", acceptedSites: []string{"Main", "UUID", "Math.random", "java.util", "ThreadLocalRandom"}},
		{handler: "gaussian", cause: "nextGaussian"},
		{handler: "many_equal_seeds", cause: "share a variable seed"},
		{handler: "many_generators", cause: "over 25000 generators"},
		{handler: "key_derivation"},
		{handler: "derivation_after_use"},
		{handler: "derivation_beside_random"},
		{handler: "derivation_from_clock", cause: "SHA1PRNG: .*seed differs"},
		{handler: "derivation_from_clock", acceptedSites: []string{"SHA1PRNG"}},
		{handler: "key_after_sha1_seeding", cause: "SecureRandom in Main"},
		{handler: "key_after_drbg_seeding", cause: "SecureRandom in Main"},
		{handler: "key_after_other_device", cause: "SecureRandom in Main"},
	})
}

func TestJavaProcessHandleOfInitializationNamesTheCopy(t *testing.T) {
	t.Parallel()
	require.JSONEq(t, "[true, true, true]", java.newFunction(t, "process_handle").deployAs(barrier.Full).restore().call("0"))
}

const serialHeapOptions = "-XX:+UseSerialGC -Xms64m -Xmn16m"

func TestDrawFromAMovedJavaRandomIsABarrier(t *testing.T) {
	t.Parallel()
	f := java.newFunction(t, "value_after_collections").withVariable("JAVA_TOOL_OPTIONS", serialHeapOptions)
	deployWithCause(t, f, "java.util.Random: a random value")
}

func TestJavaCopyWritesNothingThroughAMovedGenerator(t *testing.T) {
	t.Parallel()
	f := java.newFunction(t, "arrays_after_tls").withVariable("JAVA_TOOL_OPTIONS", serialHeapOptions)
	require.Equal(t, f.boot().call("0"), f.deployAs(barrier.Full).restore().call("0"))
}

func TestJavaHeapOfAnUnknownLayoutIsABarrier(t *testing.T) {
	t.Parallel()
	f := java.newFunction(t, "equal_seeds")
	f.spec.Env["JAVA_TOOL_OPTIONS"] = "-XX:-UseCompressedOops"
	requireFreshDraws(t, f, deployWithCause(t, f, "without compressed references"))

	f = java.newFunction(t, "random").withVariable("JAVA_TOOL_OPTIONS", "-XX:-UseCompressedOops")
	info, err := manager.Snapshot(t.Context(), f.directory, f.spec)
	require.NoError(t, err)
	for _, generator := range []string{"SecureRandom SHA1PRNG", "SecureRandom DRBG", "java.util.Random and ThreadLocalRandom"} {
		require.Contains(t, fmt.Sprint(info.Barriers), generator+": a generator in a heap without compressed references")
	}
}

func TestDotnetSandboxesDrawAsFreshProcessesDo(t *testing.T) {
	checkNativePrograms(t, dotnet, []nativeProgram{
		{handler: "constant_seeds"},
		{handler: "small_equal_seeds"},
		{handler: "clock_seed", acceptedSites: []string{"System.Random"}},
		{handler: "equal_seeds"},
		{handler: "trace_ids", acceptedSites: []string{"libSystem"}},
		{handler: "subclass_without_thread_pool"},
		{handler: "instance_id", cause: "libSystem.Native"},
		{handler: "shared_value", cause: "System.Random: a generator that may have given"},
		{handler: "collected_generator", cause: "System.Random: a generator that may have given"},
		{handler: "key", cause: "OpenSSL's generator .libSystem.Security"},
		{handler: "unused_generator", acceptedSites: []string{"System.Random"}},
		{handler: "random", acceptedSites: []string{"libSystem", "System.Random"}},
		{handler: "unused_subclass", cause: "while another seed did not"},
		{handler: "unused_subclass", acceptedSites: []string{"System.Random"}},
		{handler: "many_equal_seeds", cause: "share a variable seed"},
	})
}

func TestRubySandboxesDrawAsFreshProcessesDo(t *testing.T) {
	const draw, clockSeed = "rand, Random or SecureRandom", "Ruby's Random"
	checkNativePrograms(t, ruby, []nativeProgram{
		{handler: "threads"},
		{handler: "guarded_worker", cause: "concurrent-ruby"},
		{handler: "guarded_worker_of_named_pool", cause: "concurrent-ruby"},
		{handler: "worker_without_a_queue"},
		{handler: "derived_seed", cause: draw}, // Ruby draws a seed even for a generator that gets one
		{handler: "constant_seeds", acceptedSites: []string{"libruby"}},
		{handler: "freed_generators", acceptedSites: []string{"Random"}},
		{handler: "random", cause: draw},
		{handler: "duplicated_generator", cause: draw},
		{handler: "restored_seed", cause: draw},
		{handler: "replayed_seed", cause: draw},
		{handler: "thread_generators", cause: draw},
		{handler: "ractor_generator", cause: draw},
		{handler: "drawing_ractor", cause: draw},
		{handler: "waiting_ractor"},
		{handler: "drawing_thread", cause: clockSeed},
		{handler: "many_duplicated_generators", cause: clockSeed},
		{handler: "many_equal_seeds", cause: clockSeed},
	})
}

func TestRubyGuardWithAnUnknownThreadKeepsItsTasks(t *testing.T) {
	t.Parallel()
	taskCount := ruby.newFunction(t, "guarded_worker_with_long_name").deploy().restore().call("0")
	knownfailure.Expect(t, "a library of Ruby 3.1 takes a copy for a fork", func(t require.TestingT) { require.Equal(t, "1", taskCount) })
}

func TestRubyThreadWhoseShortenedNameResemblesAWorkerIsNoBarrier(t *testing.T) {
	t.Parallel()
	selected := ruby.newFunction(t, "watcher_without_a_queue").deploy()
	knownfailure.Expect(t, "a thread is taken for a worker of concurrent-ruby", func(t require.TestingT) { require.Empty(t, selected.causes) })
}

func TestResolverOfEachNodeVersionIsNoBarrier(t *testing.T) {
	t.Parallel()
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	for _, version := range []string{"18", "20", "22", "24"} {
		options := bundle.Options{Runtime: bundle.RuntimeNode, Handler: "cache.handler", Interpreter: filepath.Join(cacheDirectory, "burst-ci/node"+version+"/bin/node")}
		nodeVersion, source := getSharedSuite(options, "testdata/nodejs/."), `new (require("node:dns").Resolver)(); exports.handler = async () => {};`
		// With egress, the snapshot also prepares fetch and TLS.
		deployWithCause(t, nodeVersion.newInlineFunction(t, ".js", source).withServer(func(http.ResponseWriter, *http.Request) {}), "")
		source += `const fs = require("node:fs"); fs.readSync(fs.openSync("/dev/urandom"), Buffer.alloc(256));`
		deployWithCause(t, nodeVersion.newInlineFunction(t, ".js", source), "a read of /dev/urandom")
	}
}

func TestDrawsOfLibpqAreNoBarrier(t *testing.T) {
	t.Parallel()
	address, url := startPostgres(t)
	options := bundle.Options{Runtime: bundle.RuntimePython, Handler: "cache.handler", Interpreter: "/usr/bin/python3"}
	f := newSuite(options, copyPaths("testdata/python/.", systemLibraryDirectory+"/libpq.so.5")).newInlineFunction(t, ".py", `
import ctypes, os
libpq = ctypes.CDLL("/var/task/libpq.so.5")
libpq.PQconnectdb.restype = ctypes.c_void_p
def handler(event, context):
    connection = ctypes.c_void_p(libpq.PQconnectdb(os.environb[b"URL"]))
    assert libpq.PQstatus(connection) == 0
    libpq.PQfinish(connection)
handler(None, None)`)
	f.spec.AllowEgress, f.spec.Env["URL"] = []string{address}, url
	requireFreshDraws(t, f, deployWithCause(t, f, ""))
}
