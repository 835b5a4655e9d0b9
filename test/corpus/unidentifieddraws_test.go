package corpus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
)

func TestNativeDrawThatNoWrapperAnnouncesIsABarrier(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{
		"posix":   `__import__("posix").urandom(32).hex()`,
		"_random": `__import__("_random").Random().random()`,
	}, func(t *testing.T, expression string) {
		requireDifferentAnswers(t, python.newInlineFunction(t, ".py", "value = "+expression+"\ndef handler(event, context): return value").deployAs(barrier.Exec))
	})
	runSources(t, map[string]string{
		"WASI": `const wasi = new (require("node:wasi").WASI)({ version: "preview1" }), memory = new WebAssembly.Memory({ initial: 1 });
wasi.initialize({ exports: { memory } }); wasi.wasiImport.random_get(0, 48); const value = Buffer.from(memory.buffer, 0, 48);`,
		"padding":     `const value = crypto.publicEncrypt(key, Buffer.from("a"));`,
		"thread pool": `const value = new Promise((resolve) => crypto.sign("sha256", Buffer.from("a"), { key, padding: crypto.constants.RSA_PKCS1_PSS_PADDING }, (_error, signature) => resolve(signature)));`,
	}, func(t *testing.T, source string) {
		requireDifferentAnswers(t, node.newInlineFunction(t, ".js", `const crypto = require("node:crypto"), key = require("node:fs").readFileSync("key.pem");
`+source+`
exports.handler = async () => (await value).toString("hex");`).deployAs(barrier.Exec))
	})
}

func TestIdentifiedNativeDrawsKeepAFullSnapshot(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{
		"blinding":      `crypto.sign("sha256", Buffer.from("a"), require("node:fs").readFileSync("key.pem"));`,
		"public point":  `crypto.createECDH("secp256k1").setPrivateKey(Buffer.alloc(32, 1));`,
		"accepted jobs": `crypto.randomBytes(8, () => {}); crypto.subtle.generateKey({ name: "AES-GCM", length: 256 }, true, ["encrypt"]);`,
	}, func(t *testing.T, source string) {
		node.newInlineFunction(t, ".js", "const crypto = require(\"node:crypto\");\n"+source+"\nexports.handler = async () => {};").
			withAcceptedSites("main.js:2").deployAs(barrier.Full)
	})
}

// The official images install packages in a directory of the standard library.
func TestPythonPackageBelowTheStandardLibraryIsNoPartOfIt(t *testing.T) {
	t.Parallel()
	for mode, source := range map[barrier.Mode]string{
		barrier.Early: "import uuid; values = [uuid.uuid4().hex]",
		barrier.Full:  "import os; values = []; os.register_at_fork(after_in_child=lambda: values.append(os.urandom(8).hex()))",
	} {
		f := python.newInlineFunction(t, ".py", `import os, sys
sys.path.append(os.path.dirname(os.__file__) + "/site-packages")
import shop
def handler(event, context): return shop.values`)
		directories, err := filepath.Glob(filepath.Join(f.directory, "root/var/lang/lib*/python3*/site-packages"))
		require.NoError(t, err)
		require.Len(t, directories, 1)
		require.NoError(t, os.WriteFile(directories[0]+"/shop.py", []byte(source), 0o644))
		requireDifferentAnswers(t, f.deployAs(mode))
	}
}

// The loader's exec_module consists of built-in functions, so it has no frame, like a module of Cython or mypyc.
func TestDrawOfACompiledPythonModuleIsABarrier(t *testing.T) {
	t.Parallel()
	requireDifferentAnswers(t, python.newInlineFunction(t, ".py", `import functools, importlib.machinery, secrets, sys, types
values = []
loader = types.SimpleNamespace(create_module=lambda spec: None, exec_module=functools.partial(next, map(values.append, iter(secrets.token_hex, None))))
sys.meta_path.append(types.SimpleNamespace(find_spec=lambda name, *_: importlib.machinery.ModuleSpec(name, loader) if name == "shop" else None))
import shop
def handler(event, context): return values`).deployAs(barrier.Early))
}

func TestDrawingFunctionThatAListedLibraryCallsBackIsABarrier(t *testing.T) {
	t.Parallel()
	requireDifferentAnswers(t, python.newInlineFunction(t, ".py", `import joblib.parallel, secrets
value = joblib.parallel.run(secrets.token_hex)
def handler(event, context): return value`).withFile("joblib/parallel.py", "def run(function): return function()").deployAs(barrier.Early))
	requireDifferentAnswers(t, node.newInlineFunction(t, ".js", `const value = require("@nestjs/core").create(require("node:crypto").randomUUID);
exports.handler = async () => value;`).withFile("node_modules/@nestjs/core/index.js", "exports.create = (factory) => factory();").deployAs(barrier.Early))
}

// newGoFileSuite builds testdata/name/main.go as a list of files, for which Go records no main module.
func newGoFileSuite(name string) *suite {
	return newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		return runCommand("env", "CGO_ENABLED=0", "go", "build", "-o", filepath.Join(directory, "bootstrap"), "testdata/"+name+"/main.go")
	})
}

func TestGoCallbackDrawIsABarrierAndSelectIsRenewed(t *testing.T) {
	checkNativePrograms(t, newGoFileSuite("go_callback"), []nativeProgram{{handler: "callback", cause: `workers\.go:12`}, {handler: "select"}})
}

func TestGoDrawOfAPackageVariableNamesItsLine(t *testing.T) {
	checkNativePrograms(t, newGoFileSuite("go_variable"), []nativeProgram{{handler: "variable", cause: `^\[main\.init \(main\.go:10\): a random value`}})
}

func TestCopiesRenewTheKeyOfMultiprocessingUnlessItWasSet(t *testing.T) {
	t.Parallel()
	const handler = "\ndef handler(event, context): return multiprocessing.current_process().authkey.hex()"
	requireDifferentAnswers(t, python.newInlineFunction(t, ".py", "import multiprocessing"+handler).deployAs(barrier.Full))
	selected := python.newInlineFunction(t, ".py", "import multiprocessing; multiprocessing.current_process().authkey = b'key'"+handler).deployAs(barrier.Full)
	require.JSONEq(t, `"6b6579"`, selected.restore().call("0"))
}
