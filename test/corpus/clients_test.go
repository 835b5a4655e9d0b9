//go:build thirdparty

package corpus

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

// These tests give the same handlers and events to our bootstraps and to a reference, which runs in
// the same root as a provided runtime. For Node.js the reference is AWS's own client.

var (
	unicodeEscapePattern = regexp.MustCompile(`(\\u[0-9a-f]{4})+`)
	timestampPattern     = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`)

	jsonEvents    = []string{`null`, `0`, `"é\ud83d\ude00` + "\uFFFD\"", `"\ud800"`, ` [1.0, -0, 1e400, 12345678901234567891] `, `{"a":1,"a":2,"__proto__":3}`}
	invalidEvents = []string{`{`, `1 2`, `NaN`, `[-Infinity]`, "\"\xff\"", "\"\xed\xa0\x80\"", "\"\n\""}
)

// getInstalledPath returns a path in the directory that setup.sh fills.
func getInstalledPath(t *testing.T, name string) string {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	return filepath.Join(cacheDirectory, "burst-ci", name)
}

// outcome is what a caller can observe of an invocation, without the runtime's own stack frames.
type outcome struct {
	FunctionError, Body string
	Reusable            bool
}

func (p process) getOutcome(event string) (outcome, runtimeapi.Result) {
	result, err := p.Invoke(p.t.Context(), runtimeapi.Invocation{
		ID: "id-1", Event: []byte(event), Timeout: waitTimeout, FunctionARN: "arn", ClientContext: `{"custom":{"k":"é"}}`,
	})
	require.NoError(p.t, err)
	// Before 3.12, AWS's Python client escapes all that is not ASCII.
	body := unicodeEscapePattern.ReplaceAllStringFunc(string(result.Body), func(escapes string) string {
		return decodeJSON[string](p.t, `"`+escapes+`"`)
	})
	var fields map[string]any
	if result.FunctionError == runtimeapi.ErrorTypeExit {
		body = "" // the exit status is the runtime's
	} else if result.FunctionError != "" && json.Unmarshal(result.Body, &fields) == nil && fields["trace"] != nil {
		fields["trace"] = slices.DeleteFunc(fields["trace"].([]any), func(line any) bool {
			isHandlerFrame := regexp.MustCompile(`/var/task/\w+\.js`).MatchString(line.(string))
			// A frame's label has the receiver's class, and a rejection's trace is that of its reason.
			return strings.HasPrefix(line.(string), "    at ") && !isHandlerFrame || result.FunctionError == "Runtime.UnhandledPromiseRejection"
		})
		body = regexp.MustCompile(`at [^/]*(/var/task/[^ )]*)\)?`).ReplaceAllString(fmt.Sprint(fields), "$1")
	}
	return outcome{result.FunctionError, body, result.Reusable}, result
}

// pair is one handler under our bootstrap and under the reference.
type pair struct {
	t               *testing.T
	starts          [2]func() process
	ours, reference process
}

// newPair starts the function with start, and its reference as a fresh process.
func newPair(f *function, start func() process) *pair {
	reference := *f
	reference.spec.Runtime = bundle.RuntimeProvided
	return &pair{t: f.t.(*testing.T), starts: [2]func() process{start, reference.boot}}
}

// compare returns both results. It replaces a process that has exited.
func (p *pair) compare(event string) (ours, reference runtimeapi.Result) {
	if p.ours.Sandbox == nil {
		p.ours, p.reference = p.starts[0](), p.starts[1]()
	}
	actual, ours := p.ours.getOutcome(event)
	expected, reference := p.reference.getOutcome(event)
	if expected.FunctionError == "Runtime.UnmarshalError" {
		expected.Body, actual.Body = "", "" // the parsers word their messages differently
	}
	assert.Equal(p.t, expected, actual, "event %q\n%s\n%s", event, ours.LogTail, reference.LogTail)
	if !expected.Reusable || !actual.Reusable {
		p.ours.Kill()
		p.reference.Kill()
		p.ours = process{}
	}
	return ours, reference
}

// compareCases compares the cases that the handler lists, and then events.
func (p *pair) compareCases(events ...string) {
	listing, _ := p.compare(`"list"`)
	names := decodeJSON[[]string](p.t, string(listing.Body))
	require.NotEmpty(p.t, names)
	for _, name := range names {
		p.compare(fmt.Sprintf(`{"case": %q}`, name))
	}
	for _, event := range events {
		p.compare(event)
	}
}

func TestPythonMatchesAWSClient(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"3.9", "3.12", "3.14"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			prefix := getInstalledPath(t, "python"+version)
			f := newSuite(
				bundle.Options{Runtime: bundle.RuntimePython, Handler: "cases.handler", Interpreter: prefix + "/bin/python3"},
				copyPaths("testdata/clients/python/.", prefix+"/lib/python"+version+"/site-packages/simplejson"),
			).newFunction(t, "cases.handler")
			events := slices.Concat(jsonEvents, invalidEvents, []string{"\uFEFF1"})
			for seed := range 300 {
				events = append(events, fmt.Sprintf(`{"seed": %d}`, seed))
			}
			newPair(f, f.takeSnapshot()).compareCases(events...)
		})
	}
}

// nodeModules are the ways to export a handler, by handler name. Each is a set of files.
var nodeModules = map[string]map[string]string{
	"awaiting.handler":      {"awaiting.mjs": `export const handler = await Promise.resolve(async () => 1);`},
	"scoped/main.handler":   {"scoped/package.json": `{"type": "module"}`, "scoped/main.js": `export const handler = async () => import.meta.url;`},
	"legacy/main.api.get":   {"legacy/package.json": `{"type": "module"}`, "legacy/main.cjs": `exports.api = { get: async () => __filename };`},
	"both.handler":          {"both.js": `exports.handler = async () => "js";`, "both.mjs": `export const handler = async () => "mjs";`},
	"library.handler":       {"node_modules/library/index.js": `exports.handler = async () => 1;`},
	"withstreaming.handler": {"withstreaming.js": `exports.other = awslambda.streamifyResponse(async () => {}); exports.handler = async () => 1;`},
	"promised.version3":     {"promised.js": `module.exports = Promise.resolve({ version3: async () => 1 });`},
	"defaulted.version4":    {"defaulted.mjs": `export default { version4: async () => 1 };`},
}

func newNodeClientSuite(t *testing.T, interpreter string) *suite {
	clients := getInstalledPath(t, "aws-clients/node_modules")
	return newSuite(bundle.Options{Runtime: bundle.RuntimeNode, Handler: "styles.list", Interpreter: interpreter}, func(directory string) error {
		for _, files := range nodeModules {
			for name, content := range files {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
				require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
			}
		}
		require.NoError(t, runCommand("env", "--chdir", clients, "cp", "--recursive", "--parents",
			"client3/dist", "client4/index.mjs", "client4/rapid-client.node", directory))
		return copyPaths("testdata/clients/nodejs/.")(directory)
	})
}

func TestNodeMatchesAWSClient(t *testing.T) {
	t.Parallel()
	// Lambda's runtimes use version 3 of the client up to Node.js 22.
	for version, lambdaClient := range map[string]string{"18": "3", "20": "3", "22": "3", "24": "4"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			base := newNodeClientSuite(t, getInstalledPath(t, "node"+version+"/bin/node")).newFunction(t, "outcomes.handler")
			// A handler whose name has a client's version is compared with that client.
			selectHandler := func(t *testing.T, handler string, env map[string]string) *function {
				f := *base
				f.t, f.spec.Handler, f.spec.Env = t, handler, env
				env["CLIENT_VERSION"] = lambdaClient
				if _, rest, isVersioned := strings.Cut(handler, ".version"); isVersioned {
					env["CLIENT_VERSION"] = rest[:1]
				}
				return &f
			}
			f := selectHandler(t, "outcomes.handler", map[string]string{})
			newPair(f, f.takeSnapshot()).compareCases(jsonEvents...)

			var handlers []string
			for _, style := range decodeJSON[[]string](t, selectHandler(t, "styles.list", map[string]string{}).boot().call("0")) {
				handlers = append(handlers, "styles."+style)
			}
			for handler := range nodeModules {
				handlers = append(handlers, handler)
			}
			for _, handler := range handlers {
				t.Run(handler, func(t *testing.T) {
					f := selectHandler(t, handler, map[string]string{})
					p := newPair(f, f.boot)
					if first, _ := p.compare("1"); first.Reusable {
						p.compare("2")
					}
				})
			}

			for format, level := range map[string]string{"": "", "Text": "warn", "JSON": "DEBUG", "json": "unknown"} {
				f := selectHandler(t, "styles.log", map[string]string{"AWS_LAMBDA_LOG_FORMAT": format, "AWS_LAMBDA_LOG_LEVEL": level})
				ours, reference := newPair(f, f.boot).compare("0")
				// On Lambda a record has its own frame. Only on a pipe does the client replace its line breaks.
				expected := strings.ReplaceAll(timestampPattern.ReplaceAllString(string(reference.LogTail), ""), "\r", "\n")
				assert.Equal(t, expected, timestampPattern.ReplaceAllString(string(ours.LogTail), ""), "format %q, level %q", format, level)
			}
		})
	}
}

func TestCondaExtensionGetsTheInterpretersLibraries(t *testing.T) {
	t.Parallel()
	prefix := getInstalledPath(t, "python3.12")
	f := newSuite(
		bundle.Options{Runtime: bundle.RuntimePython, Handler: "numpy.main", Interpreter: prefix + "/bin/python3"},
		copyPaths(prefix+"/lib/python3.12/site-packages/numpy"),
	).newInlineFunction(t, ".py", `
import numpy
def handler(event, context):
    mapped = {line.split()[-1] for line in open("/proc/self/maps") if "blas" in line or "lapack" in line}
    return [numpy.linalg.solve(numpy.eye(2) @ numpy.diag([2.0, 4.0]), [2, 2]).tolist(), len(mapped)]`)
	assert.JSONEq(t, `[[1, 0.5], 1]`, f.takeSnapshot()().call("0"))
}
