package corpus

import (
	"archive/tar"
	"bytes"
	"io"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
)

// newUpdatedSuite repacks a bundle as an update does. Its bootstrap is only an empty main file.
func newUpdatedSuite(t *testing.T, runtime string) *suite {
	var original, contents, repacked bytes.Buffer
	require.NoError(t, bundle.Write(t.Context(), &original, bundle.Options{Path: "testdata/" + runtime, Runtime: runtime, Handler: "cache.handler"}))
	decompressor, err := zstd.NewReader(&original)
	require.NoError(t, err)
	defer decompressor.Close()
	var headers []*tar.Header
	archive := tar.NewReader(decompressor)
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		switch name := header.Name; {
		case strings.HasPrefix(name, "var/runtime/bootstrap."):
			header.Size = 0
		case name == ".bundle-format", strings.HasPrefix(name, "var/runtime/"), path.Base(name) == "burst.pth":
			continue
		}
		_, err := io.CopyN(&contents, archive, header.Size)
		require.NoError(t, err)
		headers = append(headers, header)
	}
	require.NoError(t, bundle.WriteSource(t.Context(), &repacked, bundle.NewRootSource(bundle.Batch{Headers: headers, Contents: &contents})))
	root := filepath.Join(t.TempDir(), "root")
	require.NoError(t, bundle.Extract(t.Context(), &repacked, root))
	return &suite{runtime: runtime, getRoot: func() (string, error) { return root, nil }}
}

func TestUpdateKeepsTheConstantSeedsOfAnEarlierBootstrap(t *testing.T) {
	t.Parallel()
	checkSeedOrigins(t, newUpdatedSuite(t, bundle.RuntimePython), "import sys\nassert 'burst_preload' in sys.modules"+pythonSeedOrigins, barrier.Full)
}

func TestUpdateReplacesAnEarlierNodeBootstrap(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, newUpdatedSuite(t, bundle.RuntimeNode).newInlineFunction(t, ".js", `
exports.handler = async () => ({ random: Math.random(), uuid: require("node:crypto").randomUUID() });
exports.handler();`), fewCopyCount)
}
