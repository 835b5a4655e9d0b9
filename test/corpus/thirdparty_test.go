//go:build thirdparty

package corpus

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
)

const testExtension = "_testcapi.cpython-311-x86_64-linux-gnu.so"

var (
	pythonLibraries = newSuite(
		bundle.Options{Runtime: bundle.RuntimePython, Handler: "use_numpy.handler", Interpreter: "/usr/bin/python3"},
		copyPaths(append(listDebianPackages("yaml", "jinja2", "markupsafe", "dateutil", "six.py", "lxml", "PIL"),
			"/usr/lib/python3.11/test", "/usr/lib/python3.11/lib-dynload/"+testExtension)...))
	nodeLibraries = newSuite(
		bundle.Options{Runtime: bundle.RuntimeNode, Handler: "use_lodash.handler"},
		copyPaths("testdata/nodejs_libraries/."))
)

// listDebianPackages returns the paths of our programs, of numpy and cryptography, and of the named modules.
func listDebianPackages(names ...string) []string {
	paths := []string{"testdata/python_libraries/."}
	for _, name := range append(names, "numpy", "cryptography", "_cffi_backend.cpython-311-x86_64-linux-gnu.so") {
		paths = append(paths, "/usr/lib/python3/dist-packages/"+name)
	}
	return paths
}

func TestPythonLibrariesMatchFresh(t *testing.T) {
	comparePrograms(t, pythonLibraries, listHandlers(t, "testdata/python_libraries", "use_"))
}

func TestNodeLibrariesMatchFresh(t *testing.T) {
	comparePrograms(t, nodeLibraries, listHandlers(t, "testdata/nodejs_libraries", "use_"))
}

func TestCopiesReseedNumpy(t *testing.T) {
	requireUniqueDraws(t, pythonLibraries.newInlineFunction(t, ".py", `
import numpy
def handler(event, context):
    return {"random": numpy.random.random(), "normal": numpy.random.normal()}
handler(None, None)  # leaves a cached normal deviate`))
}

// TestCPythonRegressionSuite runs modules that do not assert on timing.
func TestCPythonRegressionSuite(t *testing.T) {
	t.Parallel()
	for group, modules := range map[string]string{
		"containers": "test_dict test_list test_set test_deque test_array test_bytes test_heapq test_bisect",
		"memory":     "test_gc test_mmap test_memoryview test_memoryio test_struct",
		"numbers":    "test_math test_cmath test_float test_long test_fractions test_random",
		"text":       "test_re test_unicode test_codecs test_json test_csv",
		"system":     "test_fcntl test_fileio test_tempfile test_pipes test_threading_local test_queue test_contextlib_async",
		"native":     "test_zlib test_bz2 test_lzma test_hmac test_pyexpat",
	} {
		t.Run(group, func(t *testing.T) {
			t.Parallel()
			f := pythonLibraries.newFunction(t, "regression_suite.handler")
			f.spec.Env["MODULES"] = modules
			// The tests start isolated interpreters, which search only the standard library.
			for _, name := range []string{"test", testExtension} {
				require.NoError(t, os.Symlink(bundle.TaskRoot+"/"+name, filepath.Join(f.directory, "root/var/lang/lib/python3.11", name)))
			}
			summary := decodeJSON[struct {
				RunCount  int               `json:"run_count"`
				SkipCount int               `json:"skip_count"`
				Failures  map[string]string `json:"failures"`
			}](t, f.takeSnapshot()().call("0"))
			t.Logf("%d tests ran; %d were skipped", summary.RunCount, summary.SkipCount)
			assert.Greater(t, summary.RunCount-summary.SkipCount, 100)
			assert.Empty(t, summary.Failures)
		})
	}
}

var sharedSuites sync.Map

// getSharedSuite bundles each interpreter and set of paths once for all tests.
func getSharedSuite(options bundle.Options, paths ...string) *suite {
	shared, _ := sharedSuites.LoadOrStore(fmt.Sprint(options.Interpreter, paths), newSuite(options, copyPaths(paths...)))
	return shared.(*suite)
}
