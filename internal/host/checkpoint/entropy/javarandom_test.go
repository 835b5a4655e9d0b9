package entropy

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadSeedOffsetIsTheFirstOfTheStaticOffsets(t *testing.T) {
	const reference, constant, threadBytes = 0x7ff01234, 0x9e3779b97f4a7c15, 400
	for expected, statics := range map[uint64][]uint64{
		32:  {reference, constant, constant, 32, 12, 48, 72, 76}, // as in Java 25
		232: {reference, constant, 232, 240, 244, 80, 84},        // a padded group of three fields
		0:   {0, constant, 0, 0, 0, 0, 0},                        // before the class's initialization
	} {
		memory, err := binary.Append(nil, binary.LittleEndian, statics)
		require.NoError(t, err)
		require.Equal(t, expected, findThreadSeedOffset(bytes.NewReader(memory), 0, threadBytes))
	}
}
