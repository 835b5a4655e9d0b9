package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeDeployTellsUnknownStateFromValuesAndData(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{
		"main.js:4:30 from main.js:5:35: a pool of 1024 random bytes", "main.js:6:14: a pool of 256 random bytes", "main.js:7:13", "main.js:8:14", "main.js:9:37",
	}, node.newInlineFunction(t, ".js", `
const { randomBytes, randomFillSync } = require("node:crypto");
let pool = new Uint8Array(1024), left = 0;
const take = () => (left || (randomFillSync(pool), (left = 1024)), pool[--left]);
for (let n = 0; n < 3 << 20; n++) take();
const text = randomBytes(256).toString("hex");
const key = randomBytes(64);
const data = randomBytes(1 << 20);
for (let n = 0; n < 2000; n++) void randomBytes(1024);
exports.handler = async () => {};`).listEntropyCallSites())
}
