package replication

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/burst-runtime/burst/internal/wire"
)

// checkStoreName returns an error if db is the disk of a store with another name. A store's ID is the hash of its
// name, so under a new name it would conclude that all its groups have moved, and delete their replicas.
func checkStoreName(db *database, name, dataDirectory string) error {
	ownerNames := listPossibleOwners(db)
	if len(ownerNames) == 0 || slices.Contains(ownerNames, name) {
		return nil
	}
	return fmt.Errorf("this store's name is %s, but %s holds the data of %s; keep that directory, and start its store with the previous --name, "+
		"whose default is the machine's host name", name, dataDirectory, strings.Join(ownerNames, " or "))
}

// listPossibleOwners returns the name that db has saved. Below cluster version 5 a disk has none, and the result is
// the stores that can hold every one of its replicas, which include the owner. It is empty for such a disk without a replica.
func listPossibleOwners(db *database) (names []string) {
	if name, exists := readValue(db, storeNameKey); exists {
		return []string{string(name)}
	}
	directory, groupCounts, heldGroupCount := readDirectory(db), map[string]int{}, 0
	for groupID, placement := range directory.Placements {
		state := &wire.AppliedState{}
		if readMessage(db, makeGroupKey(kindApplied, groupID), state); state.Index == 0 {
			continue
		}
		heldGroupCount++
		// A store can stop between its removal from a group and the deletion of its replica. Its log then has the
		// removal, because no leader has told it that this entry is replicated.
		holderIDs := slices.Concat(placement.StoreIds, listReplicaIDs(state.Replicas), listChangedReplicaIDs(loadStableLog(db, groupID), state.Replicas.GetIndex()))
		for _, entry := range directory.Entries {
			if slices.Contains(holderIDs, getStoreID(entry.Name)) {
				groupCounts[entry.Name]++
			}
		}
	}
	for _, entry := range directory.Entries {
		if heldGroupCount > 0 && groupCounts[entry.Name] == heldGroupCount {
			names = append(names, entry.Name)
		}
	}
	return names
}

// listChangedReplicaIDs returns the stores that the entries of log from firstIndex on add, promote or remove.
func listChangedReplicaIDs(log *stableLog, firstIndex uint64) (ids []uint64) {
	for _, replicas := range log.configurations {
		if replicas.Index >= firstIndex {
			entries, err := log.Entries(replicas.Index, replicas.Index+1, math.MaxUint64)
			mustSucceed(err)
			change, _ := decodeConfChange(entries[0])
			ids = append(ids, change.GetNodeId())
		}
	}
	return ids
}

// writeMembership saves the directory with the name under which this disk is part of it.
func writeMembership(batch *pebble.Batch, directory *wire.StoreDirectory, name string) {
	writeMessage(batch, directoryKey, directory)
	mustSucceed(batch.Set(storeNameKey, []byte(name), nil))
}
