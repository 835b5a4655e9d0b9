package replication

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	tickInterval = 20 * time.Millisecond
	// reportIntervalTicks is the period of reports to peers and of reconciliation.
	reportIntervalTicks = 4
	// diskStallTicks is how long a write may be pending before the store counts as failed.
	diskStallTicks = 50
	// minQuorumCheckTicks covers the gaps of a starved peer.
	minQuorumCheckTicks = 50
)

// engine is the event loop of a running store. Other goroutines use only its immutable fields,
// postEvent and call.
type engine struct {
	ctx       context.Context
	tasks     *errgroup.Group
	config    Config
	db        *database
	metrics   *metrics
	announcer *announcer
	published *atomic.Pointer[wire.StoreDirectory]
	storeID   uint64
	// runID is random for each start.
	runID               uint64
	founderID           uint64
	lastShutdown        *wire.ShutdownRecord
	failureTimeoutTicks int
	writer              *logWriter
	replicas            map[uint32]*replica
	orderedReplicas     []*replica
	// events is bounded by Raft's flow control.
	events  *mailbox[func()]
	network peerNetwork
	// spawn runs a function in the background. Run waits for it.
	spawn func(func())
	// random is used on the event loop only.
	random *rand.Rand
	// indexingMutex limits the building of key filters to one core.
	indexingMutex sync.Mutex
	fetchSlots    *semaphore.Weighted
	// publishedSpace is the last measurement of the disk, for any goroutine.
	publishedSpace atomic.Pointer[wire.StoreSpace]

	directory   *wire.StoreDirectory
	peers       map[uint64]*peer
	report      *wire.StoreReport
	space       *wire.StoreSpace
	disk        diskSpace
	rounds      roundPacer
	bulk        *bulkPacer
	originCheck originCheck
	// hedgeTimer fires when the batch that was proposed at hedgedProposalTime is late (deferral.go).
	hedgeTimer         *time.Timer
	hedgedProposalTime time.Time
	hedgeCount         uint64
	// foreignCallerTicks holds, by name, the tick of the last call from a store of another cluster.
	foreignCallerTicks map[string]int
	// savedIDTick is the tick from which every store of an upgraded cluster has its ID on disk.
	savedIDTick int
	// resultRetention and expiryAge are the results of Group.GetResultRetention and Group.GetExpiryAge.
	resultRetention, expiryAge atomic.Int64
	// savedRetentions is the value of retentionKey, by store.
	savedRetentions map[uint64]int64
	// hasSavedName is false on a disk from below cluster version 5 until saveConfirmedName.
	hasSavedName bool
	// joiningID is nonzero from a start with an empty disk until the directory lists the store as active.
	joiningID          uint64
	hasDamagedDatabase bool
	// isDamagedDatabaseOwn is set if that database belongs to this cluster.
	isDamagedDatabaseOwn bool
	needsAnnouncement    bool
	// lacksQuorum is as in wire.LeaderAnnouncement.
	lacksQuorum      bool
	tickCount        int
	lastTransferTick int
	// newWrites go to the writer together at the end of an iteration.
	newWrites         []*logWrite
	pendingWriteCount int
	// stalledTicks counts the ticks for which writes were pending and none completed.
	stalledTicks int
	delays       delayMeter
	// payloadStall is the counterpart of stalledTicks for the files of payloads.
	payloadStall payloadStall
	// hasUnverifiedPayloads is set from the start until every file has been read, and a collection has followed up on that.
	hasUnverifiedPayloads bool
}

func newEngine(ctx context.Context, n *Node, db *database, wasEmpty bool) *engine {
	endpoint, directory := n.config.Endpoint, n.directory.Load()
	e := &engine{
		config:              n.config,
		db:                  db,
		metrics:             n.metrics,
		announcer:           n.announcer,
		published:           &n.directory,
		storeID:             getStoreID(endpoint.Name()),
		runID:               rand.Uint64() | 1,
		founderID:           n.founderID,
		failureTimeoutTicks: int(n.config.FailureTimeout / tickInterval),
		replicas:            map[uint32]*replica{},
		events:              newMailbox[func()](),
		fetchSlots:          semaphore.NewWeighted(maxConcurrentFetches),
		bulk:                &n.bulk,
		network:             n.peers,
		random:              rand.New(rand.NewPCG(rand.Uint64(), 0)),
		directory:           directory,
		peers:               map[uint64]*peer{},
		foreignCallerTicks:  map[string]int{},
		report:              &wire.StoreReport{},
		lastShutdown:        &wire.ShutdownRecord{},
		needsAnnouncement:   true,
		hasDamagedDatabase:  hasDamagedDatabase(n.config),
	}
	e.isDamagedDatabaseOwn = isDamagedDatabaseOf(n.config, directory)
	readMessage(db, shutdownKey, e.lastShutdown)
	e.tasks, e.ctx = errgroup.WithContext(ctx)
	e.spawn = func(function func()) { e.tasks.Go(func() error { function(); return nil }) }
	e.config.TrustDisk = n.config.TrustDisk && !wasEmpty
	e.joiningID, e.savedRetentions = readJoiningID(db), readSavedRetentions(db)
	_, e.hasSavedName = readValue(db, storeNameKey)
	e.logInactiveName()
	e.updateResultRetention()
	e.endJoiningIfActive()
	e.writer = &logWriter{db: db, queue: newMailbox[*logWrite](), metrics: n.metrics, logger: n.config.Logger}
	e.writer.slowWriteLog.Interval = time.Second
	e.writer.complete = func(writes []*logWrite, duration time.Duration) {
		e.postEvent(func() { e.finishWrites(writes, duration) })
	}
	e.rounds.timer, e.hedgeTimer = time.NewTimer(0), time.NewTimer(0)
	for _, groupID := range listGroupIDs(directory.Identity.ShardCount) {
		var machine StateMachine = &directoryMachine{engine: e}
		if groupID != router.DirectoryGroup {
			machine = n.config.NewStateMachine(groupID)
		}
		e.replicas[groupID] = newReplica(e, groupID, machine)
		e.orderedReplicas = append(e.orderedReplicas, e.replicas[groupID])
	}
	return e
}

func (e *engine) run() error {
	e.spawn(func() { e.writer.run(e.ctx) })
	e.spawn(e.reclaimDeletedRanges)
	e.spawn(e.monitorSpace)
	e.spawn(e.probePeers)
	for _, r := range e.orderedReplicas {
		e.tasks.Go(func() error { return r.applier.run(e.ctx) })
	}
	e.spawn(e.scrub)
	e.hasUnverifiedPayloads = true
	firstScrubDone := make(chan struct{})
	e.spawn(func() { e.collectPayloads(firstScrubDone) })
	e.spawn(func() { e.scrubPayloads(firstScrubDone) })
	e.connectMembers()
	e.runLoop()
	for _, r := range e.orderedReplicas {
		r.endLeadership()
		finishBatches(r.applier.queue.drain(), errStopped)
	}
	if err := e.tasks.Wait(); err != nil || e.isDiskStalled() {
		return err
	}
	e.recordShutdown()
	return nil
}

func (e *engine) runLoop() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for isTickDue := true; ; {
		e.iterate(isTickDue)
		isTickDue = false
		select {
		case <-e.events.signal:
		case <-e.rounds.timer.C:
		case <-e.hedgeTimer.C:
			e.postEvent(e.hedge) // An acknowledgement that has arrived comes first.
		case dueTime := <-ticker.C:
			isTickDue, e.delays.tickLateness = true, time.Since(dueTime)
		case <-e.ctx.Done():
			return
		}
	}
}

// iterate handles all that has arrived, and hands the resulting work to the other goroutines.
func (e *engine) iterate(isTickDue bool) {
	// Events come first, so that a message which has arrived is never counted as silence.
	for _, event := range e.events.drain() {
		event()
	}
	if isTickDue {
		e.tick()
	}
	e.processReplicas()
	e.startRoundIfDue()
	e.processReplicas()
	e.scheduleHedge()
	for _, p := range e.peers {
		p.link.flush()
	}
	if len(e.newWrites) > 0 {
		e.writer.queue.put(e.newWrites...)
		e.newWrites = nil
	}
	if e.needsAnnouncement {
		e.needsAnnouncement = false
		e.announcer.publish(e.makeAnnouncement())
	}
}

func (e *engine) processReplicas() {
	for _, r := range e.orderedReplicas {
		if r.isDirty {
			r.isDirty = false
			r.process()
		}
	}
}

func (e *engine) tick() {
	e.tickCount++
	e.tickDelays()
	e.payloadStall.tick(&e.db.payloadWrites)
	e.rounds.updateRate()
	e.tickBulkPacer()
	e.logPendingAdmission()
	for _, r := range e.orderedReplicas {
		r.processReady()
	}
	var report *wire.StoreReport
	if e.tickCount%reportIntervalTicks == 0 {
		report = e.reconcileGroups()
		e.report = report
		e.reconcileDirectory()
		e.updateResultRetention()
		e.reclaimDamagedDatabase()
		e.saveConfirmedName()
		e.metrics.observeReport(report, e.isDiskStalled())
	}
	for _, p := range e.peers {
		p.tick(report)
	}
	for _, r := range e.orderedReplicas {
		r.tick()
	}
	e.updateLacksQuorum()
}

// reconcileGroups lets each leader work toward its placement, and describes the replicas.
func (e *engine) reconcileGroups() *wire.StoreReport {
	report := &wire.StoreReport{HasDamagedDatabase: e.hasDamagedDatabase, Space: e.space, FounderId: e.founderID}
	report.DirectoryVersion, report.Problems, report.Warnings = e.directory.Version, append(e.describeLostCommits(), e.describeMissingVoters()...), e.listOwnWarnings()
	report.DiskSpace, report.HasDeclinedWrites = e.disk.measured, e.tickCount < e.disk.declinedUntilTick
	report.UnreachableStores, report.LiveStoreIds = e.listUnreachableStores(), e.listLivePeerIDs()
	report.LacksPayloads, report.ChunkSize = e.lacksPayloads(), e.getChunkSize()
	report.ResultRetentionsNs, report.HasUnverifiedRecords = e.exchangeResultRetentions(), e.db.hasUnverifiedRecords.Load() || e.hasUnverifiedPayloads
	e.reportRefusedCertificate(report)
	for _, r := range e.orderedReplicas {
		if r.getDueFounding() != nil {
			report.FoundingGroups = append(report.FoundingGroups, r.groupID)
		}
		if r.isHeld() {
			r.resolveConflicts()
			r.abandonStalledTerm()
			report.Replicas = append(report.Replicas, &wire.ReplicaReport{
				Group:             r.groupID,
				Term:              r.getTerm(),
				IsLeader:          r.isServing(),
				IsRecovered:       r.isRecovered(),
				IsFullyReplicated: r.isServing() && r.reconcile(),
				IsEmpty:           r.isEmpty(),
				HasVoterData:      r.hasVoterData(),
				IsQuorumLost:      r.awaitsAcceptedLoss(),
				LacksSpace:        r.lacksSpace,
				StateSize:         r.payloads.stateSize.Load(),
				Checksums:         r.listChecksums(),
				AwaitedStoreIds:   r.listAwaitedStores(),
				DemotedStoreIds:   r.listDemotedStores(),
				SourceStoreId:     cmp.Or(r.applier.state.Load().SourceStoreId, e.storeID),
			})
		}
	}
	return report
}

// fail stops the store, whose Run then returns err.
func (e *engine) fail(err error) { e.tasks.Go(func() error { return err }) }

// postEvent queues event for the loop. It never blocks.
func (e *engine) postEvent(event func()) { e.events.put(event) }

// call runs function on the loop and returns its error. After errStopped, function may still be running.
func (e *engine) call(function func() error) error {
	result := make(chan error, 1)
	e.postEvent(func() { result <- function() })
	select {
	case err := <-result:
		return err
	case <-e.ctx.Done():
		return errStopped
	}
}

func (e *engine) queueWrite(write *logWrite) {
	e.pendingWriteCount++
	e.newWrites = append(e.newWrites, write)
}

func (e *engine) finishWrites(writes []*logWrite, duration time.Duration) {
	e.pendingWriteCount -= len(writes)
	e.stalledTicks, e.delays.lastWriteTime = 0, duration
	for _, write := range writes {
		if write.replica != nil {
			write.replica.finishWrite(write)
		}
	}
}

// getQuorumCheckTicks returns the period after which a leader without a quorum steps down. Followers
// replace it sooner; this only ends the calls that wait on it.
func (e *engine) getQuorumCheckTicks() int { return max(minQuorumCheckTicks, 2*e.failureTimeoutTicks) }

// getTickTime returns a time that advances with the ticks, and so stands still while the store is paused or starved.
func (e *engine) getTickTime() time.Time {
	return time.Time{}.Add(time.Duration(e.tickCount) * tickInterval)
}

// isHealthy reports whether a store, possibly this one, is live and can write.
func (e *engine) isHealthy(storeID uint64) bool {
	if storeID == e.storeID {
		return !e.isDiskStalled()
	}
	p := e.peers[storeID]
	return p != nil && p.isHealthy()
}
