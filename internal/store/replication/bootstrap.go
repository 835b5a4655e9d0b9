package replication

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	discoveryTimeout     = time.Second
	discoveryInterval    = 20 * time.Millisecond
	discoveryLogInterval = 5 * time.Second
	// callerRoundCount is the number of discovery intervals for which a store that knows no other store waits
	// for a call. Counting rounds leaves out the time for which the process was starved.
	callerRoundCount = 25
)

// discovery finds the directory with which a store starts.
//
// The stores of the saved directory are asked by each replica's recovery poll. Any other store that is listed or that
// calls, as every store of the cluster does, may know a later membership, and must answer here first.
type discovery struct {
	node *Node
	// directory is the newest one seen. It starts as the one on the disk, which has version zero if that is empty.
	directory  *wire.StoreDirectory
	isEmpty    bool
	roundCount int
	// silentNames holds the stores that the last round waited for, and foreignNames those of other clusters.
	silentNames, foreignNames []string
	// emptyNames holds the initial stores of a restore that had no data in the last round.
	emptyNames []string
}

// startDiscovery publishes the saved directory at once, because stores that wait for each other must all answer.
func (n *Node) startDiscovery(db *database) *discovery {
	saved := readDirectory(db)
	n.directory.Store(saved)
	return &discovery{node: n, directory: saved, isEmpty: saved.Version == 0}
}

func (d *discovery) run(ctx context.Context) error {
	config := d.node.config
	for logTime := time.Now(); ; {
		targets := d.node.listQueryTargets(d.directory)
		if isDone, err := d.evaluateRound(targets, queryDirectories(ctx, config.Endpoint, targets, d.directory)); isDone || err != nil {
			return err
		}
		if time.Since(logTime) > discoveryLogInterval {
			logTime = time.Now()
			if refusal := d.node.getBootstrapRefusal(); len(d.foreignNames) > 0 && (d.isEmpty || isAwaitingID(d.directory)) {
				config.Logger.Warn("this store waits because the listed stores hold data of different clusters or restores: "+
					"restore the same backup with the same flags on each, or empty the data directory of the one that is wrong", "stores", d.foreignNames)
			} else if d.isRestoreIncomplete() {
				config.Logger.Warn("this restored store waits because two or more stores are empty, which leaves parts of the backup with fewer than two copies: "+
					"stop them, and run burst restore on each", "empty", d.emptyNames)
			} else if isAwaitingID(d.directory) {
				config.Logger.Warn("this restored store waits for the first start of all stores of the restore", "silent", d.silentNames)
			} else if refusal != nil {
				config.Logger.Error(status.Convert(refusal).Message(), "silent", d.silentNames)
			} else if d.isEmpty {
				config.Logger.Warn("this store has no data and waits for others: to join a cluster, --stores must name one of its running stores; "+
					"to bootstrap one, all listed stores must run", "silent", d.silentNames)
			} else {
				config.Logger.Warn("--stores lists stores that this store's disk does not know, so the disk may be outdated: start them, "+
					"or remove them from --stores if they never joined", "silent", d.silentNames)
			}
		}
		if !clock.Sleep(ctx, discoveryInterval) {
			return ctx.Err()
		}
	}
}

// evaluateRound takes the answer of each target, or nil, and reports whether the store may start with directory.
func (d *discovery) evaluateRound(targets []*wire.Store, answers []*wire.StoreDirectory) (isDone bool, err error) {
	if isDone, err = d.selectDirectory(targets, answers); err == nil {
		err = checkStoreList(d.node.config, d.directory)
	}
	return isDone && err == nil, err
}

func (d *discovery) selectDirectory(targets []*wire.Store, answers []*wire.StoreDirectory) (isDone bool, err error) {
	config, name := d.node.config, d.node.config.Endpoint.Name()
	d.roundCount++
	d.silentNames, d.foreignNames, d.emptyNames = nil, nil, nil
	if isAwaitingID(d.directory) {
		return d.evaluateRestoredRound(targets, answers), nil
	}
	isOffered := false
	if d.isEmpty {
		d.directory, isOffered = d.selectCluster(targets, answers), d.updateOffer()
	}
	for _, answer := range answers {
		if d.directory.Version > 0 && isContinuation(d.directory, answer) {
			d.directory = answer
		} else if isFork(d.directory, answer) && isExpected(findEntry(answer, getStoreID(name))) {
			return false, newForkError(name, answer.Entries)
		}
	}
	for i, target := range targets {
		if answers[i] == nil && findEntry(d.directory, getStoreID(target.Name)) == nil && (d.isListed(target) || len(d.directory.Entries) <= 1) {
			d.silentNames = append(d.silentNames, target.Name)
		}
	}
	hasWaited := d.roundCount > callerRoundCount
	isConfirmed := len(d.silentNames) == 0 && (len(d.directory.Entries) > 1 || len(targets) > 0 || hasWaited)
	hasData := func(answer *wire.StoreDirectory) bool { return answer.GetVersion() > 0 }
	switch {
	case d.isEmpty && d.directory.Version > 0:
		return true, nil // Any directory of the cluster is safe with replicas that have nothing to offer.
	case d.isEmpty && isConfirmed && !slices.ContainsFunc(answers, hasData) && d.listsItself():
		if hasDamagedDatabase(config) {
			return false, fmt.Errorf("no store has a usable database, and this one's damaged database is in %s; "+
				"each start checks it again, so repair the disk and restart, or restore a backup into another data directory", getDamagedPath(config))
		}
		// One store draws the cluster's ID, and the others join it.
		first := d.foundCluster(targets, answers)
		if !isOffered || first == nil || slices.ContainsFunc(config.Stores, func(store *wire.Store) bool { return store.Name < name }) {
			return false, nil
		}
		d.directory = first
	case d.isEmpty || !isConfirmed && (!config.TrustDisk || !hasWaited):
		return false, nil
	}
	d.directory = recordSoleStart(d.directory, name)
	return true, nil
}

func (d *discovery) listsItself() bool {
	return listsStore(d.node.config, d.node.config.Endpoint.Name())
}

func (d *discovery) isListed(target *wire.Store) bool {
	return slices.ContainsFunc(d.node.config.Stores, func(store *wire.Store) bool { return store.Address == target.Address })
}

// selectCluster returns the directory with which an empty store joins, or the empty one. It is that of the cluster
// to which most of the listed stores belong. If the list includes this store, it describes the expected cluster,
// and a caller's directory counts only if it knows all of the list.
func (d *discovery) selectCluster(targets []*wire.Store, answers []*wire.StoreDirectory) *wire.StoreDirectory {
	var listed, callers []*wire.StoreDirectory
	for i, answer := range answers {
		isUnknown := func(store *wire.Store) bool { return findEntry(answer, getStoreID(store.Name)) == nil }
		if answer.GetVersion() == 0 {
			continue
		}
		if !isAwaitingID(answer) {
			d.foreignNames = append(d.foreignNames, targets[i].Name)
		}
		if d.isListed(targets[i]) {
			listed = append(listed, answer)
		} else if !d.listsItself() || !slices.ContainsFunc(d.node.config.Stores, isUnknown) {
			callers = append(callers, answer)
		}
	}
	if len(listed) == 0 {
		listed = callers
	}
	for _, candidate := range listed {
		matches := slices.DeleteFunc(slices.Clone(listed), func(other *wire.StoreDirectory) bool { return !areCompatible(candidate, other) })
		if 2*len(matches) > len(listed) && !isAwaitingID(candidate) {
			return candidate
		}
	}
	return d.directory
}

// evaluateRestoredRound is selectDirectory for a restored disk whose cluster has no ID yet. Once all initial stores have
// answered, the restored one with the lowest name draws the ID, and records the disks from which the cluster starts.
// The others accept an ID only with their own disk, so a store of an earlier restore cannot pass on its history.
func (d *discovery) evaluateRestoredRound(targets []*wire.Store, answers []*wire.StoreDirectory) (isDone bool) {
	name, diskID := d.node.config.Endpoint.Name(), d.directory.Identity.RestoredDiskIds[0]
	first, isFounder := proto.CloneOf(d.directory), true
	var running []*wire.StoreDirectory
	for i, answer := range answers {
		switch {
		case answer == nil:
			d.silentNames = append(d.silentNames, targets[i].Name)
		case answer.Version == 0:
			d.emptyNames = append(d.emptyNames, targets[i].Name)
		case !haveSameOrigin(d.directory, answer):
			d.foreignNames = append(d.foreignNames, targets[i].Name)
		case isAwaitingID(answer):
			first.Identity.RestoredDiskIds = append(first.Identity.RestoredDiskIds, answer.Identity.RestoredDiskIds...)
			isFounder = isFounder && name < targets[i].Name
		// To two stores of one cluster, this is a third one with a rolled-back disk.
		case slices.Contains(answer.Identity.RestoredDiskIds, diskID) ||
			slices.ContainsFunc(running, func(other *wire.StoreDirectory) bool { return areCompatible(answer, other) }):
			d.directory = answer
			return true
		default:
			running, d.foreignNames = append(running, answer), append(d.foreignNames, targets[i].Name)
		}
	}
	if !isFounder || len(d.silentNames)+len(d.foreignNames) > 0 || d.isRestoreIncomplete() {
		return false
	}
	first.Identity.Nonce = drawID()
	d.directory = first
	return true
}

// isRestoreIncomplete reports whether so many initial stores are empty that a part of the backup may have fewer than two copies.
func (d *discovery) isRestoreIncomplete() bool {
	return len(d.emptyNames) >= replicaCount-1
}

// finish saves the directory and returns the engine that runs under it.
func (d *discovery) finish(ctx context.Context, db *database) *engine {
	name := d.node.config.Endpoint.Name()
	if d.isEmpty {
		initializeDatabase(db, d.directory, name, makeFirstStates(d.directory, d.node.founderID))
	} else {
		db.write(pebble.Sync, func(batch *pebble.Batch) { writeDirectory(batch, d.directory) })
	}
	d.node.directory.Store(d.directory)
	d.node.config.Endpoint.SetClusterID(getClusterID(d.directory))
	d.node.config.Endpoint.RaiseClusterVersion(d.directory.ClusterVersion)
	return newEngine(ctx, d.node, db, d.isEmpty)
}

// listQueryTargets returns the other stores that are listed or have called, unless all are in directory. Those
// that are in it need not answer, but their directory may account for one that does not.
func (n *Node) listQueryTargets(directory *wire.StoreDirectory) []*wire.Store {
	if isAwaitingID(directory) {
		return n.listOtherInitialStores(directory)
	}
	stores := slices.Clone(n.config.Stores)
	for _, caller := range n.callers.Range {
		if caller := caller.(*wire.Store); !slices.ContainsFunc(stores, func(store *wire.Store) bool { return store.Address == caller.Address }) {
			stores = append(stores, caller)
		}
	}
	stores = slices.DeleteFunc(stores, func(store *wire.Store) bool { return store.Name == n.config.Endpoint.Name() })
	if !slices.ContainsFunc(stores, func(store *wire.Store) bool { return findEntry(directory, getStoreID(store.Name)) == nil }) {
		return nil
	}
	return stores
}

// listOtherInitialStores returns the other stores of a restore, at their addresses in Config.Stores if it has them.
func (n *Node) listOtherInitialStores(directory *wire.StoreDirectory) (stores []*wire.Store) {
	for _, entry := range directory.Entries {
		store := &wire.Store{Name: entry.Name, Address: entry.Address}
		if index := slices.IndexFunc(n.config.Stores, func(listed *wire.Store) bool { return listed.Name == entry.Name }); index >= 0 {
			store = n.config.Stores[index]
		}
		if entry.Name != n.config.Endpoint.Name() {
			stores = append(stores, store)
		}
	}
	return stores
}

// queryDirectories returns the answer of each store, or nil. It returns early with a continuation of known,
// unless that is empty.
func queryDirectories(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store, known *wire.StoreDirectory) []*wire.StoreDirectory {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	answers := make([]*wire.StoreDirectory, len(stores))
	var queries sync.WaitGroup
	for i, store := range stores {
		queries.Go(func() {
			conn := endpoint.Conn(store.Address, transport.ClassControl)
			conn.ResetConnectBackoff()
			if answers[i], _ = wire.NewStorePeerClient(conn).GetDirectory(ctx, &wire.Empty{}); known.Version > 0 && isContinuation(known, answers[i]) {
				cancel()
			}
		})
	}
	queries.Wait()
	return answers
}

// readDirectory returns the directory on the disk, or one of version zero. A sole store has committed every
// directory in its log, and may have sent the last one to a new store before saving it.
func readDirectory(db *database) *wire.StoreDirectory {
	directory := &wire.StoreDirectory{}
	if readMessage(db, directoryKey, directory); len(directory.Entries) != 1 {
		return directory
	}
	log := loadStableLog(db, router.DirectoryGroup)
	entries, err := log.Entries(log.baseIndex+1, log.getLast().index+1, math.MaxUint64)
	mustSucceed(err)
	for _, entry := range entries {
		for command := range splitCommands(entry) {
			logged := &wire.StoreDirectory{}
			if mustSucceed(proto.Unmarshal(command, logged)); logged.Version > directory.Version {
				directory = logged
			}
		}
	}
	return directory
}

func makeFirstDirectory(stores []*wire.Store, shardCount uint32, backupID uint64) *wire.StoreDirectory {
	identity := &wire.ClusterIdentity{ShardCount: shardCount, BackupId: backupID}
	var entries []*wire.StoreEntry
	for _, store := range stores {
		identity.InitialStores = append(identity.InitialStores, store.Name+"="+store.Address)
		entries = append(entries, &wire.StoreEntry{Name: store.Name, Address: store.Address, Zone: store.Zone, State: wire.StoreState_STORE_STATE_ACTIVE})
	}
	slices.Sort(identity.InitialStores)
	if backupID == 0 || len(stores) == 1 {
		identity.Nonce = drawID()
	} else {
		identity.RestoredDiskIds = []uint64{drawID()}
	}
	return makeNextDirectory(&wire.StoreDirectory{Identity: identity, ClusterVersion: clusterversion.Latest}, entries...)
}

// initializeDatabase saves the first directory of an empty store. It also saves those of states that directory places on the store.
func initializeDatabase(db *database, directory *wire.StoreDirectory, name string, states map[uint32]*wire.AppliedState) {
	db.write(pebble.Sync, func(batch *pebble.Batch) {
		for groupID, placement := range directory.Placements {
			if state := states[groupID]; state != nil && slices.Contains(placement.StoreIds, getStoreID(name)) {
				writeFirstState(batch, groupID, placement, state)
			}
		}
		writeDirectory(batch, directory)
		mustSucceed(batch.Set(storeNameKey, []byte(name), nil))
		mustSucceed(batch.Set(joiningKey, binary.BigEndian.AppendUint64(nil, drawID()), nil))
	})
}

// writeFirstState starts a replica at state, with the stores of placement as its voters.
func writeFirstState(batch *pebble.Batch, groupID uint32, placement *wire.GroupPlacement, state *wire.AppliedState) {
	state.Replicas = &wire.ReplicaSet{Index: state.Index, Voters: placement.StoreIds}
	writeBaseState(batch, groupID, state, &raftpb.HardState{Term: &state.Term, Commit: &state.Index})
}

// readJoiningID returns the value of joiningKey, which has one byte below cluster version 4, or zero.
func readJoiningID(db *database) uint64 {
	var id [8]byte
	value, _ := readValue(db, joiningKey)
	copy(id[:], value)
	return binary.BigEndian.Uint64(id[:])
}
