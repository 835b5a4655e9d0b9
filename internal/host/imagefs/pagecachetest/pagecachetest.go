// Package pagecachetest lets tests count page faults exactly on a kernel that reclaims idle pages at any time, as one
// with DAMON does. The kernel marks each page that it reclaims, which tells it from one that was never stored.
// A volume is read only from child processes.
package pagecachetest

import (
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed pagecache.py
var source string

func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.Command("python3", append([]string{"-c", source}, arguments...)...)
	command.Stderr = t.Output()
	return command
}

// Page is the outcome of one read.
type Page struct {
	Content []byte
	// IsReclaimed is set if the kernel had reclaimed the page just before the read, which is then a fault.
	IsReclaimed bool
}

// ReadPages reads the pages of a file in order.
func ReadPages(t *testing.T, path string, indexes ...int) []Page {
	arguments := []string{"read", path}
	for _, index := range indexes {
		arguments = append(arguments, strconv.Itoa(index))
	}
	output, err := newCommand(t, arguments...).Output()
	require.NoError(t, err)
	var reads []struct {
		Hex         string
		IsReclaimed bool
	}
	require.NoError(t, json.Unmarshal(output, &reads))
	pages := make([]Page, len(reads))
	for index, read := range reads {
		pages[index].IsReclaimed = read.IsReclaimed
		pages[index].Content, err = hex.DecodeString(read.Hex)
		require.NoError(t, err)
	}
	return pages
}

// LockStoredPages keeps every page below directory that has been stored in the page cache until the test ends, and
// touches no other. It returns the number of those that the kernel had reclaimed, each of which may cause a fault.
func LockStoredPages(t *testing.T, directory string) (reclaimedCount int) {
	holder := newCommand(t, "lock", directory)
	stdin, err := holder.StdinPipe()
	require.NoError(t, err)
	stdout, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(stdin.Close(), holder.Wait())) })
	_, err = fmt.Fscanln(stdout, &reclaimedCount)
	require.NoError(t, err)
	return reclaimedCount
}
