package builder

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
)

func TestPriorOrdersMemoryByPointersAndFilesByUse(t *testing.T) {
	prior := newUsePrior("/build/", &checkpoint.Process{
		Mappings: []checkpoint.Mapping{
			{Range: checkpoint.Range{Start: 0x400000, End: 0x500000}, Path: "/var/lang/bin/python"},
			{Range: checkpoint.Range{Start: 0x700000, End: 0x701000}, Path: "/var/task/model.bin"},
			{Range: checkpoint.Range{Start: 0x701000, End: 0x702000}, Path: "/var/task/native.so", Protection: unix.PROT_EXEC},
			{Range: checkpoint.Range{Start: 0x702000, End: 0x703000}, Path: "/var/task/native.so"},
			{Range: checkpoint.Range{Start: 0x7f0000, End: 0x800000}, DataFile: 1},
		},
		Files: []checkpoint.File{{Path: "/var/task/seats.db"}}, WorkingDirectory: "/app",
	})
	estimate := func(path string, words ...uint64) uint8 {
		data, err := binary.Append(nil, binary.LittleEndian, words)
		require.NoError(t, err)
		return prior.estimateWeight("/build/"+path, data)
	}
	memory := checkpoint.DataFileName(1)
	require.IsDecreasing(t, []uint8{
		estimate(memory, 0x400000, 0x7fffff), estimate(memory, 0x7f0000, 0x600000), estimate("root/var/task/seats.db"),
		estimate("root/var/lang/bin/python", 0x400000), estimate("root/var/task/template.html"), estimate("root/var/lang/lib/turtle.py"),
	})
	require.EqualValues(t, weightMemory, estimate(memory, 0, 0x500000, 0x800000))
	require.EqualValues(t, weightDataFile, estimate("tmp/1"))
	require.EqualValues(t, weightDataFile, estimate("root/var/task/model.bin"))
	require.EqualValues(t, weightCode, estimate("root/var/task/native.so"))
	require.EqualValues(t, weightFunctionFile, estimate("root/app/template.html"))
	require.Zero(t, estimate("root/var/lang/lib/turtle.py"))
}
