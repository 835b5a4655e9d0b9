package workload

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/examples/payment/authorize"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

func TestPythonExampleAgreesWithOracle(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, examples.SeatHold.WritePackage(directory))
	const script = `import app, json, sys, types
print(json.dumps(app.handler(json.loads(sys.argv[1]), types.SimpleNamespace(aws_request_id="id"))))`
	for _, event := range []Event{{}, {Key: 99_999, HoldMs: 1}, {Key: 5, ScanPages: 100_000}} {
		command := exec.Command("python3", "-c", script, string(EncodeEvent(event, 200)))
		command.Dir, command.Env = directory, append(command.Environ(), "STATE_SEED=4503599627370497", "STATE_MB=2")
		output, err := command.Output()
		require.NoError(t, err)
		answer, err := DecodeAnswer(output)
		require.NoError(t, err)

		require.NoError(t, NewOracle(4503599627370497, 2).Check("id", event, answer))
		require.Error(t, NewOracle(4503599627370497, 2).Check("other", event, answer))
		answer.Seed++
		require.Error(t, NewOracle(answer.Seed, 2).Check("id", event, answer), "the checksum must depend on the state")
	}
}

func TestStateCompressesByTwoToThree(t *testing.T) {
	raw := make([]byte, chunk.Size)
	for pageIndex := range chunk.Size / authorize.PageBytes {
		authorize.FillPage(raw[pageIndex*authorize.PageBytes:], 1, pageIndex)
	}
	require.Zero(t, testing.AllocsPerRun(1, func() { authorize.FillPage(raw, 1, 0) }))
	_, stored := chunk.Encode(raw)
	require.InDelta(t, 2.5, float64(len(raw))/float64(len(stored)), 0.5)
}

func TestKeysReadScatteredPages(t *testing.T) {
	const pageCount = 300 * authorize.PagesPerMB
	chunkIndexes := map[int]bool{}
	for key := range uint64(10) {
		authorize.ComputeChecksum(Event{Key: key}, pageCount, func(pageIndex int) uint32 {
			chunkIndexes[pageIndex*authorize.PageBytes/chunk.Size] = true
			return 0
		})
	}
	require.Greater(t, len(chunkIndexes), 150, "160 pages must rarely share a chunk")
}

func TestEncodeEventPadsToSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := Event{Key: rapid.Uint64().Draw(t, "key")}
		sizeBytes := rapid.IntRange(100, 3<<20).Draw(t, "sizeBytes")
		encoded := EncodeEvent(expected, sizeBytes)
		var actual Event
		require.NoError(t, json.Unmarshal(encoded, &actual))
		require.Equal(t, expected, actual)
		require.Equal(t, sizeBytes, len(encoded))
	})
}
