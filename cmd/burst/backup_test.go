package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/backup/backupfile"
)

// runBackupCommand runs `burst backup path` against a server that answers 200 with body.
func runBackupCommand(t *testing.T, path string, body []byte) error {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	t.Setenv("BURST_ENDPOINT", server.URL)
	command := newRootCommand()
	command.SetArgs([]string{"backup", path})
	command.SetOut(io.Discard)
	return command.ExecuteContext(t.Context())
}

func encodeEmptyBackup(t *testing.T) []byte {
	var content bytes.Buffer
	writer, err := backupfile.NewWriter(&content)
	require.NoError(t, err)
	require.NoError(t, writer.WriteLastFrame())
	return content.Bytes()
}

func TestIncompleteBackupDoesNotReplaceTheFile(t *testing.T) {
	path, complete := filepath.Join(t.TempDir(), "cluster.backup"), encodeEmptyBackup(t)
	require.NoError(t, runBackupCommand(t, path, complete))
	require.ErrorContains(t, runBackupCommand(t, path, complete[:len(complete)-1]), "ends before its last frame")
	require.ErrorContains(t, runBackupCommand(t, path, []byte("<html>a proxy's login page</html>")), "not a backup")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, complete, content)
}

// inotify has no event for a sync, but only the sync opens the directory.
func TestBackupSyncsItsDirectoryAfterTheRename(t *testing.T) {
	directory := t.TempDir()
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.InotifyAddWatch(descriptor, directory, unix.IN_MOVED_TO|unix.IN_OPEN)
	require.NoError(t, err)
	require.NoError(t, runBackupCommand(t, filepath.Join(directory, "cluster.backup"), encodeEmptyBackup(t)))

	events := make([]byte, 4096)
	byteCount, err := unix.Read(descriptor, events)
	require.NoError(t, err)
	var last unix.InotifyEvent // An event of the directory itself has no name.
	_, err = binary.Decode(events[byteCount-unix.SizeofInotifyEvent:byteCount], binary.NativeEndian, &last)
	require.NoError(t, err)
	require.EqualValues(t, unix.IN_OPEN|unix.IN_ISDIR, last.Mask)
}
