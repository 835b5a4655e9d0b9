package replication

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

// A replica without a state cannot campaign, and an empty disk gives it none. Only a process that the directory names as a
// founder writes a group's first state. Its founder ID is random and exists only in its memory, so no later process can repeat that.
//
// The first directory names the initial stores, each of which must offer its ID. A later one names a founder only when an
// operator has accepted the loss of a shard (lostgroups.go).

// BootstrapMode decides whether a store with an empty disk takes part in founding a cluster.
type BootstrapMode string

const (
	// BootstrapAuto founds a cluster unless a node of an existing one has called.
	BootstrapAuto BootstrapMode = "auto"
	// BootstrapNever only joins a cluster.
	BootstrapNever BootstrapMode = "never"
	// BootstrapForce founds a cluster whichever nodes have called.
	BootstrapForce BootstrapMode = "force"
)

const bootstrapRemedy = "Start a store that has its disk, or restore a backup. To accept the loss of all functions and results, " +
	"stop every node, and start every store once with --bootstrap force"

// getBootstrapRefusal returns the reason for which this store, being empty, founds no cluster, or nil.
func (n *Node) getBootstrapRefusal() error {
	var cause string
	switch directory, memberName := n.directory.Load(), n.announcer.memberName.Load(); {
	case directory == nil || directory.Version > 0:
		return nil
	case n.config.Bootstrap == BootstrapNever:
		cause = "--bootstrap is never"
	case n.config.Bootstrap == BootstrapAuto && memberName != nil:
		cause = fmt.Sprintf("%s belongs to one that has served", *memberName)
	default:
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the store's data directory is empty, and it starts no new cluster because %s. %s", cause, bootstrapRemedy)
}

// updateOffer publishes or withdraws the founder ID of this empty store, and reports whether it is offered.
func (d *discovery) updateOffer() bool {
	n, answer := d.node, &wire.StoreDirectory{}
	hasWaited := n.config.Bootstrap != BootstrapAuto || time.Duration(d.roundCount)*discoveryInterval > n.config.BootstrapDelay
	if hasWaited && n.getBootstrapRefusal() == nil && !hasDamagedDatabase(n.config) {
		answer.OfferedFounderId, answer.OfferedZone = n.founderID, n.config.Zone
	}
	n.directory.Store(answer)
	return answer.OfferedFounderId != 0
}

// foundCluster returns the first directory, or nil unless every listed store among targets has offered its founder ID.
func (d *discovery) foundCluster(targets []*wire.Store, answers []*wire.StoreDirectory) *wire.StoreDirectory {
	config := d.node.config
	founderIDs, zones := []uint64{d.node.founderID}, map[string]string{config.Endpoint.Name(): config.Zone}
	for i, target := range targets {
		if d.isListed(target) {
			founderIDs, zones[target.Name] = append(founderIDs, answers[i].GetOfferedFounderId()), answers[i].GetOfferedZone()
		}
	}
	if slices.Contains(founderIDs, 0) {
		return nil
	}
	var stores []*wire.Store
	for _, store := range config.Stores {
		stores = append(stores, &wire.Store{Name: store.Name, Address: store.Address, Zone: zones[store.Name]})
	}
	directory := makeFirstDirectory(stores, uint32(config.ShardCount), 0)
	directory.Identity.FounderIds = founderIDs
	directory.Identity.IsFoundedAutomatically = d.node.config.Bootstrap == BootstrapAuto
	return directory
}

// makeFirstStates returns the states with which an empty store starts: none, unless directory is the first one and names founderID.
func makeFirstStates(directory *wire.StoreDirectory, founderID uint64) map[uint32]*wire.AppliedState {
	if directory.Version != 1 || !slices.Contains(directory.Identity.FounderIds, founderID) {
		return nil
	}
	return makeEmptyStates(directory)
}

func makeEmptyStates(directory *wire.StoreDirectory) map[uint32]*wire.AppliedState {
	states := map[uint32]*wire.AppliedState{}
	for groupID := range directory.Placements {
		states[groupID] = &wire.AppliedState{Index: 1, Term: 1}
	}
	return states
}
