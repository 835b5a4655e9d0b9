package replication

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/wire"
)

// A store leaves the members before its chunks are copied, because the list of members decides where they belong.
// Readers wait for its answer until the directory records it as evacuated, which takes a check that the members have
// every chunk. No timeout and no request of an operator replaces that check.

// originCheckIntervalTicks is the delay between the end of a call of Config.IsOriginComplete and the next one.
const originCheckIntervalTicks = 25

// originCheck is the state of the calls of Config.IsOriginComplete.
type originCheck struct {
	isRunning bool
	nextTick  int
	// completeVersion is the last version of the directory whose members had every chunk.
	completeVersion uint64
}

func needsEvacuation(entry *wire.StoreEntry) bool { return !isMember(entry) && !entry.IsEvacuated }

// reviewEvacuations returns the entries that the leader of the directory group may mark as evacuated, with the mark.
func (e *engine) reviewEvacuations() (evacuated []*wire.StoreEntry) {
	if !slices.ContainsFunc(e.directory.Entries, needsEvacuation) {
		return nil
	}
	if e.config.IsOriginComplete != nil && e.originCheck.completeVersion != e.directory.Version {
		e.startOriginCheck()
		return nil
	}
	for _, entry := range e.directory.Entries {
		if needsEvacuation(entry) {
			next := proto.CloneOf(entry)
			next.IsEvacuated = true
			evacuated = append(evacuated, next)
		}
	}
	return evacuated
}

func (e *engine) startOriginCheck() {
	check, directory := &e.originCheck, e.directory
	if check.isRunning || e.tickCount < check.nextTick {
		return
	}
	check.isRunning = true
	e.spawn(func() {
		isComplete := e.config.IsOriginComplete(e.ctx, listMembers(directory))
		e.postEvent(func() {
			check.isRunning, check.nextTick = false, e.tickCount+originCheckIntervalTicks
			if isComplete {
				check.completeVersion = directory.Version
			}
		})
	})
}

func (e *engine) describeEvacuation(entry *wire.StoreEntry) []string {
	if !needsEvacuation(entry) {
		return nil
	}
	remedy := "Keep it running"
	if e.getReport(getStoreID(entry.Name)) == nil {
		remedy = "If they cannot complete a version, start it, with an empty data directory if its disk is lost"
	}
	return []string{fmt.Sprintf("%s has left the stores, and the others are not yet known to have every chunk. %s", entry.Name, remedy)}
}
