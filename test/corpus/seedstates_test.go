//go:build thirdparty

package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestCopiesRenewVariableStatesThatWereLoaded(t *testing.T) {
	t.Parallel()
	restore := pythonLibraries.newInlineFunction(t, ".py", `
import os, pickle, random, numpy as np
generators = {"unpickled": pickle.loads(pickle.dumps(np.random.default_rng())), "shared": np.random}
generators["restored"] = legacy = np.random.RandomState()
state = legacy.get_state()
legacy.seed(0)
legacy.set_state(state)
np.random.set_state(np.random.RandomState().get_state())
generators["assigned"] = np.random.default_rng(0)
generators["assigned"].bit_generator.state = np.random.PCG64().state
if os.fork() == 0:
    with open("/tmp/generators", "wb") as file: pickle.dump([random.Random(), np.random.default_rng()], file)
    os._exit(0)
os.wait()
with open("/tmp/generators", "rb") as file: generators["child_random"], generators["child_numpy"] = pickle.load(file)
def handler(event, context): return {name: generator.random() for name, generator in generators.items()}`).takeSnapshot()
	first, second := decodeJSON[map[string]float64](t, restore().call("0")), decodeJSON[map[string]float64](t, restore().call("0"))
	require.Len(t, first, 6)
	for name := range first {
		t.Run(name, func(t *testing.T) {
			knownfailure.Expect(t, "a variable state that was restored or unpickled repeats in every copy", func(t require.TestingT) {
				require.NotEqual(t, first[name], second[name])
			})
		})
	}
}
