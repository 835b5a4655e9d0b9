// Package goldenlog checks that a state machine applies the commands of each release exactly as that release did.
// Replicas apply one log with different binaries during an upgrade, and compare checksums of the bytes.
//
// A log is a gzip file in testdata/golden. Each line has a command and the hash of the state after it. To add the logs of
// a release, run this in its checkout, and never record them again:
//
//	go test ./internal/store/ledger ./internal/store/catalog -run TestGoldenLogs -record RELEASE
package goldenlog

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
)

const logDirectory = "testdata/golden"

var recordedRelease = flag.String("record", "", "write a golden log with this name")

// Load returns the apply function of a state machine that has loaded state, and that writes to it.
type Load func(state ledgertest.State) (apply func(command []byte))

// Check replays every log of the package under test. prototype has the type of its commands.
func Check(t *testing.T, prototype proto.Message, load Load) {
	if *recordedRelease != "" {
		writeLog(t, generateCommands(prototype, load), load)
	}
	paths, err := filepath.Glob(logDirectory + "/*.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { replayLog(t, readLog(t, path), prototype, load) })
	}
}

func replayLog(t *testing.T, lines []string, prototype proto.Message, load Load) {
	const commandsPerRestart = 50
	state := ledgertest.State{}
	var apply func([]byte)
	for index, line := range lines {
		if index%commandsPerRestart == 0 {
			apply = load(state)
		}
		var encoded, expectedHash []byte
		_, err := fmt.Sscanf(line, "%x %x", &encoded, &expectedHash)
		require.NoError(t, err)
		command := prototype.ProtoReflect().New().Interface()
		require.NoError(t, proto.Unmarshal(encoded, command))
		apply(encoded)
		require.Equal(t, expectedHash, hashState(state), "hash of the state after command %d: %.2000v", index, command)
	}
}

func readLog(t *testing.T, path string) (lines []string) {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	text, err := io.ReadAll(reader)
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

func writeLog(t *testing.T, commands [][]byte, load Load) {
	var compressed bytes.Buffer
	writer, state := gzip.NewWriter(&compressed), ledgertest.State{}
	apply := load(state)
	for _, command := range commands {
		apply(command)
		_, err := fmt.Fprintf(writer, "%x %x\n", command, hashState(state))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	require.NoError(t, os.MkdirAll(logDirectory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(logDirectory, *recordedRelease+".gz"), compressed.Bytes(), 0o644))
}

func hashState(state ledgertest.State) []byte {
	hash := sha256.New()
	state.Scan(nil, nil, func(key, value []byte) bool {
		hash.Write(fmt.Appendf(nil, "%q %d ", key, len(value)))
		hash.Write(value)
		return true
	})
	return hash.Sum(nil)[:8]
}
