package bundle

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPackageFilesHaveTheTimeOfTheirBuild(t *testing.T) {
	startedAt := time.Now().Truncate(time.Microsecond)
	root := extractBundle(t, Options{Path: writeZip(t, member{"bootstrap", "#!/bin/sh\n", 0}, member{"site/prices.json", "{}", 0}), Runtime: RuntimeProvided})
	for _, name := range []string{"site", "site/prices.json"} {
		info, err := os.Stat(filepath.Join(root, TaskRoot, name))
		require.NoError(t, err)
		require.WithinRange(t, info.ModTime(), startedAt, time.Now())
	}
}
