package client

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/backup/backupfile"
)

// Backup writes the cluster's functions, invocations and results to output, and returns the byte
// count. It fails unless the backup is complete and matches its checksum. After an error,
// what was written is unusable, except after an api.IncompleteBackupError.
func (c *Client) Backup(ctx context.Context, output io.Writer) (int64, error) {
	response, err := c.sendIdempotent(ctx, http.MethodGet, "/v1/backup", nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, readProblem(response)
	}
	byteCount, err := backupfile.Copy(output, response.Body)
	if err != nil && !api.IsIncompleteBackup(err) {
		return byteCount, fmt.Errorf("copy backup from %s after %d bytes (a failure in the cluster is in that gateway's log): %w", response.Request.URL.Host, byteCount, err)
	}
	return byteCount, err
}
