package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/burst-runtime/burst/internal/durable"
)

// clusterIDFileName holds, in a node's data directory, the ID of the last cluster to which the node has belonged.
// It is the evidence that stores with empty disks have lost a cluster.
const clusterIDFileName = "cluster-id"

func (n *node) getClusterIDPath() string {
	return filepath.Join(n.config.DataDirectory, clusterIDFileName)
}

// readClusterID returns the saved ID, or zero if there is none.
func (n *node) readClusterID() (uint64, error) {
	content, err := os.ReadFile(n.getClusterIDPath())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read the cluster ID: %w", err)
	}
	id, err := strconv.ParseUint(strings.TrimSpace(string(content)), 16, 64)
	if err != nil {
		n.logger.Warn("ignoring a damaged cluster ID", "path", n.getClusterIDPath(), "error", err)
		return 0, nil
	}
	return id, nil
}

// saveClusterID replaces savedID once the node is bound to a cluster. A node whose disk is full or read-only runs without it.
func (n *node) saveClusterID(ctx context.Context, savedID uint64) error {
	if id, err := n.endpoint.WaitForClusterID(ctx); err == nil && id != savedID {
		if err := durable.WriteFile(n.getClusterIDPath(), fmt.Appendf(nil, "%016x\n", id), 0o600); err != nil {
			n.logger.Warn("the cluster ID is not saved", "error", err)
		}
	}
	return nil
}
