//go:build thirdparty

package corpus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
)

const systemLibraryDirectory = "/usr/lib/x86_64-linux-gnu"

// Each of these packages holds its language's runtime.
var (
	ruby = newProvidedSuite("ruby", `
cp /usr/bin/ruby .
cp --recursive /usr/lib/ruby/3.1.0 library
rm --recursive library/rdoc # links to fonts
cp --recursive --dereference `+systemLibraryDirectory+`/ruby/3.1.0 extensions
gems=`+systemLibraryDirectory+`/rubygems-integration/3.1.0
cp --recursive $gems/gems/bson-*/lib/. library
cp $gems/extensions/*/*/bson-*/*.so extensions`)
	java = newProvidedSuite("java", `
jdk=/usr/lib/jvm/java-17-openjdk-amd64
$jdk/bin/javac Main.java
$jdk/bin/jlink --add-modules java.base,jdk.random --strip-debug --output jre`)
	dotnet = newProvidedSuite("dotnet", `
export DOTNET_ROOT="${XDG_CACHE_HOME:-$HOME/.cache}/burst-ci/dotnet/lib/dotnet" DOTNET_CLI_TELEMETRY_OPTOUT=1
export DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1
"$DOTNET_ROOT/dotnet" build --configuration Release --disable-build-servers --output out
mv out/* .
cp --recursive --dereference "$DOTNET_ROOT/dotnet" "$DOTNET_ROOT/host" "$DOTNET_ROOT/shared" .
cp `+systemLibraryDirectory+`/libssl.so.3 . # opened by name`)
)

// newProvidedSuite runs buildScript in a copy of testdata/language.
func newProvidedSuite(language, buildScript string) *suite {
	return newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		if err := os.CopyFS(directory, os.DirFS(filepath.Join("testdata", language))); err != nil {
			return err
		}
		return runCommand("env", "--chdir", directory, "sh", "-ec", buildScript)
	})
}

func TestRubyMatchesFresh(t *testing.T) {
	comparePrograms(t, ruby, []string{"constant_seeds", "garbage_collection", "threads"})
}

func TestJavaMatchesFresh(t *testing.T) {
	comparePrograms(t, java, []string{"garbage_collection", "threads", "faults", "constant_seeds"})
}

func TestDotnetMatchesFresh(t *testing.T) {
	comparePrograms(t, dotnet, []string{"garbage_collection", "threads", "constant_seeds"})
}

func TestJavaSeesTheCPUCountOfItsMemory(t *testing.T) {
	t.Parallel()
	f := java.newFunction(t, "cpu_count")
	f.spec.MemoryMB = 8000
	require.Equal(t, "5", f.takeSnapshot()().call("0"))
}

func TestManagedHeapsAreSizedFromTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const memoryMB = 256
	for name, language := range map[string]*suite{"java": java, "dotnet": dotnet} {
		f := language.newFunction(t, "heap_limit")
		f.spec.MemoryMB = memoryMB
		heapMB := decodeJSON[int](t, f.takeSnapshot()().call("0")) >> 20
		require.True(t, memoryMB/5 < heapMB && heapMB <= memoryMB, "the heap limit of %s is %d MB", name, heapMB)
	}
	f := dotnet.newFunction(t, "large_objects")
	f.spec.MemoryMB = 200
	require.Equal(t, "100", f.boot().call("1"))
}
