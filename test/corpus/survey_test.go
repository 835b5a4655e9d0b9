//go:build thirdparty

package corpus

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/burst-runtime/burst/internal/bundle"
)

var (
	pythonSurvey = newSuite(
		bundle.Options{Runtime: bundle.RuntimePython, Handler: "survey.handler", Interpreter: "/usr/bin/python3"},
		func(directory string) error {
			return errors.Join(
				copyPaths(listDebianPackages("bcrypt", "bson", "Cryptodome", "dateutil", "faker", "jwt", "nacl", "passlib",
					"pkg_resources", "pyotp", "shortuuid", "six.py", "unidecode")...)(directory),
				runCommand("env", "--chdir", directory, "cc", "-shared", "-fPIC", "-o", "private_openssl.so", "private_openssl.c",
					"-l:libcrypto.a", "-Wl,--exclude-libs,ALL"))
		})
	nodeSurveyBundles = newSuite(bundle.Options{Runtime: bundle.RuntimeNode, Handler: "plain.handler"}, func(directory string) error {
		const libraries = "testdata/nodejs_libraries/"
		buildBundle := func(name string, options ...string) error {
			return runCommand(libraries+"node_modules/.bin/esbuild",
				append(options, libraries+"survey.mjs", "--bundle", "--platform=node", "--outfile="+filepath.Join(directory, name))...)
		}
		return errors.Join(buildBundle("plain.js", "--format=cjs"), buildBundle("minified.mjs", "--format=esm", "--minify",
			`--banner:js=import { createRequire as newRequire } from "node:module"; const require = newRequire(import.meta.url);`))
	})
)

// TestLibrariesDrawUniqueValues runs programs that use each library during initialization.
func TestLibrariesDrawUniqueValues(t *testing.T) {
	t.Parallel()
	for name, program := range map[string]struct {
		suite   *suite
		handler string
	}{
		"nodejs":          {nodeLibraries, "survey.handler"},
		"nodejs_bundled":  {nodeSurveyBundles, "plain.handler"},
		"nodejs_minified": {nodeSurveyBundles, "minified.handler"},
		"python":          {pythonSurvey, "survey.handler"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := program.suite.newFunction(t, program.handler)
			requireUniqueDrawsFrom(t, f, 100)
		})
	}
}

func TestCopiesKeepNumpyGeneratorsWithConstantSeeds(t *testing.T) {
	t.Parallel()
	compareWithFresh(t, pythonLibraries.newInlineFunction(t, ".py", `
import pickle
from numpy import random
random.seed(42)
generators = [random, random.default_rng(1), random.RandomState(2), random.Generator(random.PCG64(3).jumped()), random.RandomState()]
generators[-1].seed(4)
generators += pickle.loads(pickle.dumps(generators[1:]))
def handler(event, context):
    return [generator.random() for generator in generators]`), defaultStepCount)
}
