package node

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// bootstrapDelay exceeds the longest delay between two attempts of a node to connect to a store.
const bootstrapDelay = 2 * time.Second

// listFoundingCommands returns the commands that give a shard the current version of every function, up to cluster version 7.
// A store of that version neither fetches the function table as a shard's leader, nor serves it as the catalog's. The entries have no
// sequence, so the first comparison with the catalog replaces them. A later change stays unpropagated until the shard has it too.
func (n *node) listFoundingCommands(ctx context.Context, shard uint32) ([][]byte, error) {
	if n.endpoint.GetClusterVersion() >= clusterversion.V8 {
		return nil, nil
	}
	current, err := router.CallMethod(ctx, n.router, router.CatalogGroup, wire.NewCatalogClient, wire.CatalogClient.ListVersions, &wire.VersionKey{})
	if err != nil {
		return nil, fmt.Errorf("list the current versions: %w", err)
	}
	commands := make([][]byte, len(current.Versions))
	for index, version := range current.Versions {
		routing := &wire.FunctionRouting{IsPaused: current.Routings[version.Function].GetIsPaused()}
		request := &wire.SetFunctionRequest{Shard: shard, Version: version, Routing: routing, ReceivedUnixNs: n.clock.Now().UnixNano()}
		if commands[index], err = proto.Marshal(&wire.LedgerCommand{Version: n.endpoint.GetClusterVersion(), Kind: &wire.LedgerCommand_SetFunction{SetFunction: request}}); err != nil {
			return nil, fmt.Errorf("encode the version of function %q: %w", version.Function, err)
		}
	}
	return commands, nil
}
