package backupfile

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/wire"
)

var testFrames = []*wire.BackupFrame{
	{Chunks: &wire.ChunkBatch{Hashes: make([]byte, 32), Stored: [][]byte{bytes.Repeat([]byte("chunk"), 40)}}},
	{State: []byte("state")},
}

func encodeBackup(t *testing.T) []byte {
	var content bytes.Buffer
	writer, err := NewWriter(&content)
	require.NoError(t, err)
	for _, frame := range testFrames {
		encoded, err := proto.Marshal(frame)
		require.NoError(t, err)
		require.NoError(t, writer.WriteFrame(encoded))
	}
	require.NoError(t, writer.WriteLastFrame())
	return content.Bytes()
}

func verifyBackup(content []byte) error {
	_, err := Copy(io.Discard, bytes.NewReader(content))
	return err
}

func TestCopyKeepsEveryByte(t *testing.T) {
	var output bytes.Buffer
	content := encodeBackup(t)
	byteCount, err := Copy(&output, bytes.NewReader(content))
	require.NoError(t, err)
	require.Equal(t, content, output.Bytes())
	require.EqualValues(t, len(content), byteCount)
}

func TestEveryTruncationAndFlippedBitIsRefused(t *testing.T) {
	content := encodeBackup(t)
	for offset := range content {
		require.Error(t, verifyBackup(content[:offset]), "truncated at offset %d", offset)
		for bit := range 8 {
			damaged := slices.Clone(content)
			damaged[offset] ^= 1 << bit
			require.Error(t, verifyBackup(damaged), "bit %d at offset %d", bit, offset)
		}
	}
	require.ErrorContains(t, verifyBackup(append(content, 0)), "continues after its last frame")
}

func TestBackupWithoutChecksumIsAcceptedUnlessAFrameIsDamaged(t *testing.T) {
	content := bytes.NewBufferString(signature)
	for _, frame := range slices.Concat(testFrames, []*wire.BackupFrame{{IsLast: true}}) {
		_, err := protodelim.MarshalTo(content, frame)
		require.NoError(t, err)
	}
	require.NoError(t, verifyBackup(content.Bytes()))

	const firstTagOffset = len(signature) + 2
	for bit := range 8 {
		damaged := slices.Clone(content.Bytes())
		damaged[firstTagOffset] ^= 1 << bit
		require.ErrorContains(t, verifyBackup(damaged), "damaged", "bit %d", bit)
	}
}
