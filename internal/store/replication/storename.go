package replication

import (
	"fmt"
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
// the stores that belong to the most of its replicas' groups. It is empty for such a disk without a replica.
func listPossibleOwners(db *database) (names []string) {
	if name, exists := readValue(db, storeNameKey); exists {
		return []string{string(name)}
	}
	directory, groupCounts, maxGroupCount := readDirectory(db), map[string]int{}, 1
	for groupID, placement := range directory.Placements {
		state := &wire.AppliedState{}
		if readMessage(db, makeGroupKey(kindApplied, groupID), state); state.Index == 0 {
			continue
		}
		memberIDs := slices.Concat(placement.StoreIds, listReplicaIDs(state.Replicas))
		for _, entry := range directory.Entries {
			if slices.Contains(memberIDs, getStoreID(entry.Name)) {
				groupCounts[entry.Name]++
				maxGroupCount = max(maxGroupCount, groupCounts[entry.Name])
			}
		}
	}
	for _, entry := range directory.Entries {
		// A store that is not active may have left its groups without having deleted their replicas yet.
		if groupCounts[entry.Name] == maxGroupCount || len(groupCounts) > 0 && entry.State != wire.StoreState_STORE_STATE_ACTIVE {
			names = append(names, entry.Name)
		}
	}
	return names
}

// writeMembership saves the directory with the name under which this disk is part of it.
func writeMembership(batch *pebble.Batch, directory *wire.StoreDirectory, name string) {
	writeMessage(batch, directoryKey, directory)
	mustSucceed(batch.Set(storeNameKey, []byte(name), nil))
}
