package checkpoint

import (
	"errors"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLookupOfAreasAgreesWithTheirList(t *testing.T) {
	command := exec.CommandContext(t.Context(), "cat")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	defer command.Wait() //nolint:errcheck // only reaps it
	defer input.Close()
	// After its first echo the process maps nothing more.
	_, err = input.Write([]byte{0})
	require.NoError(t, err)
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	expected, err := ReadAreas(command.Process.Pid)
	require.NoError(t, err)
	expected = slices.DeleteFunc(expected, func(area Area) bool { return area.Name == "[vsyscall]" })
	actual, err := lookUpAreas(command.Process.Pid, Range{0, 1 << 47})
	if errors.Is(err, unix.ENOTTY) {
		t.Skip("PROCMAP_QUERY needs Linux 6.11")
	}
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
