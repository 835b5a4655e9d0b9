package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testNodeName = "store"

// createClusterWithVolume returns a volume whose file "value" holds "new", and a second handle to its cluster. The node's directory has "old".
func createClusterWithVolume(t *testing.T) (*volume, *Cluster) {
	owner := &Cluster{directory: t.TempDir()}
	directory := owner.DataDirectory(testNodeName)
	require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "value"), []byte("old"), 0o600)))
	require.NoError(t, owner.updateDescription(func(Description, error) (Description, error) {
		return Description{FormatVersion: descriptionVersion, Nodes: []Node{{Name: testNodeName}}}, nil
	}))
	err := owner.AttachVolume(t.Context(), testNodeName)
	if errors.Is(err, ErrNoVolumes) {
		t.Skip(err)
	}
	require.NoError(t, err)
	v := owner.findVolume(testNodeName)
	t.Cleanup(func() { require.NoError(t, v.remove()) })
	require.NoError(t, errors.Join(os.WriteFile(filepath.Join(v.getRootPath(), "value"), []byte("new"), 0o600), v.callOnRoot(unix.Syncfs)))
	other, err := Open(owner.directory)
	require.NoError(t, err)
	return v, other
}

// readValueAsNode starts a node that prints its file "value", and returns its output.
func readValueAsNode(c *Cluster) (string, error) {
	node := Node{Name: testNodeName, Command: []string{"sh", "-c", `cat "$0" && exec sleep infinity`, filepath.Join(c.DataDirectory(testNodeName), "value")}}
	if err := c.startProcess(&node, false); err != nil {
		return "", err
	}
	var output []byte
	waitForNone(exitTimeout, []Node{node}, func(node Node) bool {
		output, _ = os.ReadFile(c.LogPath(testNodeName)) // startProcess has created it
		return len(output) == 0 && node.IsRunning()
	})
	return string(output), killNodes([]Node{node})
}

func TestStartUsesTheDataOfAnAbandonedVolume(t *testing.T) {
	for name, abandon := range map[string]func(*volume) error{
		"unmounted":     (*volume).unmount,
		"still mounted": func(*volume) error { return nil },
		"full":          func(v *volume) error { return errors.Join(v.fill(), v.unmount()) },
		"shut down": func(v *volume) error {
			err := v.callOnRoot(func(fd int) error { return unix.IoctlSetPointerInt(fd, shutdownRequest, shutdownWithoutFlush) })
			return errors.Join(err, v.unmount(), os.WriteFile(v.getTemporaryImagePath(), nil, 0o600))
		},
		"partly moved back": func(v *volume) error {
			return errors.Join(v.unmount(), os.Rename(v.directory, v.directory+".copy"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v, other := createClusterWithVolume(t)
			require.NoError(t, abandon(v))
			v.unlock()
			actual, err := readValueAsNode(other)
			require.NoError(t, err)
			require.Equal(t, "new", actual)
			entries, err := os.ReadDir(filepath.Dir(v.directory))
			require.NoError(t, err)
			require.Len(t, entries, 2, "only the data directory and the log are expected")
		})
	}
}

func TestStartFailsWhileTheVolumeIsAttachedOrUnreadable(t *testing.T) {
	v, other := createClusterWithVolume(t)
	_, err := readValueAsNode(other)
	require.ErrorIs(t, err, errDataLocked)

	require.NoError(t, errors.Join(v.unmount(), os.Remove(v.getImagePath()), os.WriteFile(v.getImagePath(), nil, 0o600)))
	v.unlock()
	_, err = readValueAsNode(other)
	require.ErrorContains(t, err, v.getImagePath())
	require.FileExists(t, v.getImagePath())
}

func TestDownAndWipeRemoveAnAbandonedVolume(t *testing.T) {
	for expected, call := range map[string]func(*Cluster) error{
		"new": (*Cluster).Down,
		"":    func(c *Cluster) error { return c.Wipe(t.Context(), testNodeName) },
	} {
		v, other := createClusterWithVolume(t)
		require.NoError(t, v.unmount())
		v.unlock()
		require.NoError(t, call(other))
		require.NoFileExists(t, v.getImagePath())
		actual, _ := os.ReadFile(filepath.Join(v.directory, "value")) // A wipe leaves no file.
		require.Equal(t, expected, string(actual))
	}
}
