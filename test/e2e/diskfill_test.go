//go:build diskfill

package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/burst-runtime/burst/client"
)

// This test has its own tag because it waits for several rounds of expiry, about 100 s, while the nodes
// hold 780 MB of results several times over.
func TestAcceptedResultsLargerThanTheDiskAllCommit(t *testing.T) {
	const count = 130
	c := startSmallDiskCluster(t, "15s")
	ids := make([]string, count)
	// No result is known yet, so admission cannot foresee their size.
	runInParallel(t, count, 8, func(ctx context.Context, index int) error {
		ids[index] = fmt.Sprint(index)
		_, err := c.client.Enqueue(ctx, client.Request{Function: "padding", ID: ids[index], Event: []byte(`{"bytes": 6000000, "sleep": 8}`)})
		return err
	})
	c.requireResultSizes(t, ids, 6_000_002)
}
