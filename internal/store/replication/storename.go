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
	if len(ownerNames) == 0 {
		return nil
	}
	if slices.Contains(ownerNames, name) {
		savePossibleOwners(db, ownerNames)
		return nil
	}
	return fmt.Errorf("this store's name is %s, but %s holds the data of %s; keep that directory, and start its store with the previous --name, "+
		"whose default is the machine's host name", name, dataDirectory, strings.Join(ownerNames, " or "))
}

// savePossibleOwners keeps names for the later starts, because the groups that a disk receives under a wrong name would rule out its owner.
func savePossibleOwners(db *database, names []string) {
	_, hasName := readValue(db, storeNameKey)
	if _, hasOwners := readValue(db, ownersKey); hasName || hasOwners {
		return
	}
	owners := &wire.StoreDirectory{}
	for _, name := range names {
		owners.Entries = append(owners.Entries, &wire.StoreEntry{Name: name})
	}
	db.write(pebble.Sync, func(batch *pebble.Batch) { writeMessage(batch, ownersKey, owners) })
}

// listPossibleOwners returns the name that db has saved. Below cluster version 5 a disk has none, and the result is the stores that
// could hold every one of its replicas at its first start since, which include the owner. It is empty for such a disk without a replica.
func listPossibleOwners(db *database) (names []string) {
	if name, exists := readValue(db, storeNameKey); exists {
		return []string{string(name)}
	}
	if owners := (&wire.StoreDirectory{}); readMessage(db, ownersKey, owners) {
		for _, entry := range owners.Entries {
			names = append(names, entry.Name)
		}
		return names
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

// saveConfirmedName gives a disk without a name that of this store, once this is an active store of a fully replicated
// cluster. No store is then missing the disk.
func (e *engine) saveConfirmedName() {
	if !e.hasSavedName && isActive(findEntry(e.directory, e.storeID)) && e.isFullyReplicated() {
		e.hasSavedName = true
		e.queueWrite(&logWrite{key: storeNameKey, value: []byte(e.config.Endpoint.Name())})
	}
}

// mayBelongToAnotherStore reports whether the disk has no name, and a member of the group may be missing this replica.
func (r *replica) mayBelongToAnotherStore() bool {
	return !r.engine.hasSavedName && !r.engine.makeGroupStatus(r).FullyReplicated
}

// logInactiveName warns if a disk without a name has replicas, and this store's name is not that of an active store.
func (e *engine) logInactiveName() {
	if e.hasSavedName || isActive(findEntry(e.directory, e.storeID)) {
		return
	}
	if ownerNames := listPossibleOwners(e.db); len(ownerNames) > 1 {
		e.config.Logger.Warn("this store is not active, and its data directory may be that of another store: check --name; "+
			"each replica is kept until its group is fully replicated", "possible_owners", ownerNames)
	}
}
