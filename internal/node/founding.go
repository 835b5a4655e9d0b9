package node

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/catalog"
	"github.com/burst-runtime/burst/internal/wire"
)

// bootstrapDelay exceeds the longest delay between two attempts of a node to connect to a store.
const bootstrapDelay = 2 * time.Second

// listFoundingCommands returns the commands that give a shard every function, up to cluster version 7. A store of that version neither
// fetches the function table as a shard's leader, nor serves it as the catalog's. A later change stays unpropagated until the shard has it too.
func (n *node) listFoundingCommands(ctx context.Context, shard uint32) ([][]byte, error) {
	if n.endpoint.GetClusterVersion() >= clusterversion.V8 {
		return nil, nil
	}
	entries, err := catalog.FetchShardEntries(ctx, n.router, shard)
	if err != nil {
		return nil, err
	}
	commands := make([][]byte, len(entries))
	for index, entry := range entries {
		entry.ReceivedUnixNs = n.clock.Now().UnixNano()
		if commands[index], err = proto.Marshal(&wire.LedgerCommand{Version: n.endpoint.GetClusterVersion(), Kind: &wire.LedgerCommand_SetFunction{SetFunction: entry}}); err != nil {
			return nil, fmt.Errorf("encode the entry of function %q: %w", entry.Version.Function, err)
		}
	}
	return commands, nil
}
