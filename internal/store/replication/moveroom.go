package replication

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// A drain or a takeover cannot be undone, and the stores that receive its replicas fill their disks beyond the point at which
// admission refuses every function. So neither starts unless the reported sizes say that it fits. See journal/room-for-moved-replicas.md.

// FunctionShareFactor is the ratio of a function's results to the available space at which admission refuses that function.
const FunctionShareFactor = 16

// chunkToleranceDivisor gives the part of a disk's margin up to which a forecast counts no added chunks.
const chunkToleranceDivisor = 4

// countSpareBytes returns what a disk can take before admission refuses a function that has storedBytes on it.
func countSpareBytes(space *wire.StoreSpace, storedBytes int64) int64 {
	return space.FreeBytes - space.ReserveBytes - space.MarginBytes - storedBytes/FunctionShareFactor
}

// shardSizes is what the live stores have reported.
type shardSizes struct {
	// byGroup holds the size of each group's largest replica.
	byGroup map[uint32]*wire.StateSize
	// meanResultBytes is a shard's part of --result-quota.
	meanResultBytes int64
	// meanChunkBytes is each store's part of the chunks after the move.
	meanChunkBytes int64
}

func (e *engine) getChunkSize() *wire.ChunkSize {
	if e.config.GetChunkSize == nil {
		return nil
	}
	return e.config.GetChunkSize()
}

// countAddedChunkBytes ignores what may be an error of the estimate. A store at the limit of admission that gets no chunks must hold up no move.
func countAddedChunkBytes(report *wire.StoreReport, sizes shardSizes) int64 {
	if size := report.GetChunkSize(); size != nil && sizes.meanChunkBytes-size.StoredBytes > report.GetDiskSpace().GetMarginBytes()/chunkToleranceDivisor {
		return sizes.meanChunkBytes - size.StoredBytes
	}
	return 0
}

func listFilledShards(report *wire.StoreReport) []*wire.ReplicaReport {
	return slices.DeleteFunc(slices.Clone(report.GetReplicas()), func(replica *wire.ReplicaReport) bool {
		return replica.Group == router.CatalogGroup || replica.Group == router.DirectoryGroup || replica.IsEmpty
	})
}

func (e *engine) collectShardSizes(stayingCount int) shardSizes {
	sizes := shardSizes{byGroup: map[uint32]*wire.StateSize{}}
	var resultBytes, replicaCount int64
	for _, entry := range e.directory.Entries {
		report := e.getReport(getStoreID(entry.Name))
		resultBytes += report.GetSpace().GetResultBytes()
		sizes.meanChunkBytes = max(sizes.meanChunkBytes, report.GetChunkSize().GetClusterBytes()/int64(stayingCount))
		for _, replica := range listFilledShards(report) {
			if replicaCount++; countStateBytes(replica.StateSize) > countStateBytes(sizes.byGroup[replica.Group]) {
				sizes.byGroup[replica.Group] = replica.StateSize
			}
		}
	}
	sizes.meanResultBytes = resultBytes / max(1, replicaCount)
	return sizes
}

// moveForecast is a store's room once it holds its shards and chunks of a new placement.
type moveForecast struct {
	// missingBytes is what the store lacks for admission to refuse nothing, on its disk or in its quota.
	missingBytes int64
	// isExhausted is set if the replicas do not fit at all.
	isExhausted bool
}

// forecastMove returns the zero value for a store that does not grow, or whose space is unknown.
func forecastMove(storeID uint64, report *wire.StoreReport, placements map[uint32]*wire.GroupPlacement, sizes shardSizes) (forecast moveForecast) {
	isFilled := map[uint32]bool{}
	for _, replica := range listFilledShards(report) {
		isFilled[replica.Group] = true
	}
	var oldSize, newSize wire.StateSize
	var addedCount int64
	for groupID, placement := range placements {
		if groupID == router.CatalogGroup || groupID == router.DirectoryGroup {
			continue
		}
		size := sizes.byGroup[groupID]
		if isFilled[groupID] {
			oldSize.TableBytes, oldSize.PayloadBytes, addedCount = oldSize.TableBytes+size.GetTableBytes(), oldSize.PayloadBytes+size.GetPayloadBytes(), addedCount-1
		}
		if slices.Contains(placement.StoreIds, storeID) {
			newSize.TableBytes, newSize.PayloadBytes, addedCount = newSize.TableBytes+size.GetTableBytes(), newSize.PayloadBytes+size.GetPayloadBytes(), addedCount+1
		}
	}
	chunkBytes := countAddedChunkBytes(report, sizes)
	if addedCount <= 0 && chunkBytes == 0 {
		return forecast
	}
	if space := proto.CloneOf(report.GetDiskSpace()); space != nil {
		space.FreeBytes -= chunkBytes + countStateBytes(&newSize) - countStateBytes(&oldSize)
		space.ReserveBytes = max(space.ReserveBytes, space.MarginBytes+countCompactionBytes(newSize.TableBytes))
		forecast = moveForecast{max(0, -countSpareBytes(space, countStateBytes(&newSize))), isBelowReserve(space, 0)}
	}
	if quotaBytes := report.GetSpace().GetQuotaBytes(); quotaBytes > 0 && addedCount > 0 {
		resultBytes := report.Space.ResultBytes + addedCount*sizes.meanResultBytes
		forecast.missingBytes = max(forecast.missingBytes, resultBytes+resultBytes/FunctionShareFactor-quotaBytes)
		forecast.isExhausted = forecast.isExhausted || resultBytes > quotaBytes+quotaBytes/FunctionShareFactor
	}
	return forecast
}

// describeMoveShortage returns why the active stores cannot take over the replicas of those in leavingNames, or "". One store
// may end without spare room: admission ignores the fullest disk, and a replacement becomes as full as the others are.
func (e *engine) describeMoveShortage(leavingNames ...string) string {
	var leaving []*wire.StoreEntry
	var leavingIDs []uint64
	for _, name := range leavingNames {
		leaving, leavingIDs = append(leaving, &wire.StoreEntry{Name: name, State: wire.StoreState_STORE_STATE_DRAINING}), append(leavingIDs, getStoreID(name))
	}
	stayingIDs := subtract(listActiveIDs(e.directory), leavingIDs)
	if len(stayingIDs) < MinStoreCount {
		return ""
	}
	placements, sizes := makeNextDirectory(e.directory, leaving...).Placements, e.collectShardSizes(len(stayingIDs))
	var shortages []string
	isExhausted := false
	for _, id := range stayingIDs {
		if forecast := forecastMove(id, e.getReport(id), placements, sizes); forecast.missingBytes > 0 {
			shortages = append(shortages, fmt.Sprintf("%s on %s", humanize.IBytes(uint64(forecast.missingBytes)), findEntry(e.directory, id).Name))
			isExhausted = isExhausted || forecast.isExhausted
		}
	}
	if len(shortages) < 2 && !isExhausted {
		return ""
	}
	return "the other stores lack room for its replicas, on their disks or in their --result-quota (" + strings.Join(shortages, ", ") + ")"
}

// describeHeldTakeover describes a store whose replicas would have moved if the others had room.
func (e *engine) describeHeldTakeover(entry *wire.StoreEntry) []string {
	if p := e.peers[getStoreID(entry.Name)]; p != nil && isActive(entry) && e.isTakeoverDue(p) {
		if shortage := e.describeMoveShortage(p.name); shortage != "" {
			return []string{fmt.Sprintf("%s is down, and its groups have one replica fewer, because %s. Start it, with an empty data directory if its disk is lost, or add a store", entry.Name, shortage)}
		}
	}
	return nil
}

// DescribeDrainShortage returns why the stores cannot take over the replicas of those with the given names, or "".
func (g *Group) DescribeDrainShortage(names []string) (string, error) {
	e, shortages := g.replica.engine, make(chan string, 1)
	if err := e.call(func() error { shortages <- e.describeMoveShortage(names...); return nil }); err != nil {
		return "", err
	}
	return <-shortages, nil
}
