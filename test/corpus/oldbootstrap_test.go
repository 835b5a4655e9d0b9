package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// The Python bootstrap of 18cb0f2, which an update runs, sends its seeds' digests and renews those that come back.
func TestUpdateKeepsTheConstantSeedsOfAnEarlierBootstrap(t *testing.T) {
	t.Parallel()
	restore := python.newInlineFunction(t, ".py", `
import json, os, urllib.request
url = "http://" + os.environ["AWS_LAMBDA_RUNTIME_API"] + "/2018-06-01/runtime/init/generators"
renewed_digests = json.load(urllib.request.urlopen(url, b'["2a"]'))
def handler(event, context): return renewed_digests`).takeSnapshot()
	renewedDigests := restore().call("0")
	knownfailure.Expect(t, "an update of a Python version of 18cb0f2 renews its constant seeds", func(t require.TestingT) {
		require.JSONEq(t, "[]", renewedDigests)
	})
}
