package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

func TestEventFileIsReadOnlyUpToTheLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "event.json")
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"), 0o600))
	require.NoError(t, os.Truncate(path, int64(len("\ufeff")+api.MaxEventBytes)))
	event, err := readEventFile(path)
	require.NoError(t, err)
	require.Len(t, event, api.MaxEventBytes)

	require.NoError(t, os.Truncate(path, 1<<30))
	_, err = readEventFile(path)
	require.ErrorContains(t, err, "exceeds the limit")
}
