package replication

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/tree"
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
	// chunkBytes holds each staying store's part of the chunks after the move, by ID.
	chunkBytes map[uint64]int64
}

func (e *engine) getChunkSize() *wire.ChunkSize {
	if e.config.GetChunkSize == nil {
		return nil
	}
	return e.config.GetChunkSize()
}

// countAddedChunkBytes ignores what may be an error of the estimate. A store at the limit of admission that gets no chunks must hold up no move.
func countAddedChunkBytes(report *wire.StoreReport, expectedBytes int64) int64 {
	if size := report.GetChunkSize(); size != nil && expectedBytes-size.StoredBytes > report.GetDiskSpace().GetMarginBytes()/chunkToleranceDivisor {
		return expectedBytes - size.StoredBytes
	}
	return 0
}

func listFilledShards(report *wire.StoreReport) []*wire.ReplicaReport {
	return slices.DeleteFunc(slices.Clone(report.GetReplicas()), func(replica *wire.ReplicaReport) bool {
		return !isShard(replica.Group) || replica.IsEmpty
	})
}

func (e *engine) collectShardSizes(stayingIDs []uint64) shardSizes {
	sizes := shardSizes{byGroup: map[uint32]*wire.StateSize{}, chunkBytes: map[uint64]int64{}}
	var resultBytes, replicaCount, chunkBytes int64
	for _, entry := range e.directory.Entries {
		report := e.getReport(getStoreID(entry.Name))
		resultBytes += report.GetSpace().GetResultBytes()
		chunkBytes = max(chunkBytes, report.GetChunkSize().GetDistinctBytes())
		for _, replica := range listFilledShards(report) {
			if replicaCount++; countStateBytes(replica.StateSize) > countStateBytes(sizes.byGroup[replica.Group]) {
				sizes.byGroup[replica.Group] = replica.StateSize
			}
		}
	}
	sizes.meanResultBytes = resultBytes / max(1, replicaCount)
	staying := slices.DeleteFunc(listMembers(e.directory), func(store *wire.Store) bool { return !slices.Contains(stayingIDs, getStoreID(store.Name)) })
	for name, share := range tree.ComputeReplicaShares(staying) {
		sizes.chunkBytes[getStoreID(name)] = int64(share * float64(chunkBytes))
	}
	return sizes
}

// moveForecast is a store's room once it holds its shards and chunks of a new placement.
type moveForecast struct {
	// missingDiskBytes and missingQuotaBytes are what the store lacks for admission to refuse nothing.
	missingDiskBytes, missingQuotaBytes int64
	// isExhausted is set if the replicas do not fit at all.
	isExhausted bool
}

func isShard(groupID uint32) bool {
	return groupID != router.CatalogGroup && groupID != router.DirectoryGroup
}

// listPlacedShards returns the shards that placements give to a store.
func listPlacedShards(placements map[uint32]*wire.GroupPlacement, storeID uint64) (groupIDs []uint32) {
	for groupID, placement := range placements {
		if isShard(groupID) && slices.Contains(placement.StoreIds, storeID) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
}

func (s shardSizes) sumFilledShards(report *wire.StoreReport) *wire.StateSize {
	var groupIDs []uint32
	for _, replica := range listFilledShards(report) {
		groupIDs = append(groupIDs, replica.Group)
	}
	return s.sumShards(groupIDs)
}

func (s shardSizes) sumShards(groupIDs []uint32) *wire.StateSize {
	sum := &wire.StateSize{}
	for _, groupID := range groupIDs {
		sum.TableBytes, sum.PayloadBytes = sum.TableBytes+s.byGroup[groupID].GetTableBytes(), sum.PayloadBytes+s.byGroup[groupID].GetPayloadBytes()
	}
	return sum
}

// countMissingDiskBytes returns what a store's disk lacks now, or zero if that is unknown.
func countMissingDiskBytes(report *wire.StoreReport, sizes shardSizes) int64 {
	if report.GetDiskSpace() == nil {
		return 0
	}
	return max(0, -countSpareBytes(report.DiskSpace, countStateBytes(sizes.sumFilledShards(report))))
}

// forecastMove returns the zero value for a store that does not grow, or whose space is unknown.
func forecastMove(storeID uint64, report *wire.StoreReport, placements map[uint32]*wire.GroupPlacement, sizes shardSizes) (forecast moveForecast) {
	shards := listPlacedShards(placements, storeID)
	addedCount, chunkBytes := int64(len(shards)-len(listFilledShards(report))), countAddedChunkBytes(report, sizes.chunkBytes[storeID])
	if addedCount <= 0 && chunkBytes == 0 {
		return forecast
	}
	if space, newSize := proto.CloneOf(report.GetDiskSpace()), sizes.sumShards(shards); space != nil {
		space.FreeBytes -= chunkBytes + countStateBytes(newSize) - countStateBytes(sizes.sumFilledShards(report))
		space.ReserveBytes = max(space.ReserveBytes, space.MarginBytes+countCompactionBytes(newSize.TableBytes))
		forecast.missingDiskBytes = max(0, -countSpareBytes(space, countStateBytes(newSize)))
		// The repair of chunks stops half a margin above the reserve, and the forecast may lack some of them.
		forecast.isExhausted = isBelowReserve(space, 0) || sizes.chunkBytes[storeID] > 0 && isBelowReserve(space, space.MarginBytes/2+space.MarginBytes/chunkToleranceDivisor)
	}
	if quotaBytes := report.GetSpace().GetQuotaBytes(); quotaBytes > 0 && addedCount > 0 {
		resultBytes := report.Space.ResultBytes + addedCount*sizes.meanResultBytes
		forecast.missingQuotaBytes = max(0, resultBytes+resultBytes/FunctionShareFactor-quotaBytes)
		forecast.isExhausted = forecast.isExhausted || resultBytes > quotaBytes+quotaBytes/FunctionShareFactor
	}
	return forecast
}

// describeMoveShortage returns why the active stores cannot take over the replicas of those in leavingNames, or "".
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
	reports := map[uint64]*wire.StoreReport{}
	for _, id := range listActiveIDs(e.directory) {
		reports[id] = e.getReport(id)
	}
	missingBytes := findMoveShortages(reports, stayingIDs, makeNextDirectory(e.directory, leaving...).Placements, e.collectShardSizes(stayingIDs))
	var shortages []string
	for _, id := range stayingIDs {
		if missingBytes[id] > 0 {
			shortages = append(shortages, fmt.Sprintf("%s on %s", humanize.IBytes(uint64(missingBytes[id])), findEntry(e.directory, id).Name))
		}
	}
	if len(shortages) == 0 {
		return ""
	}
	return "the other stores lack room for its replicas, on their disks or in their --result-quota (" + strings.Join(shortages, ", ") + ")"
}

// findMoveShortages returns the bytes that each staying store would lack, or nil if the move may start. reports has every active store,
// with nil for one that is down. Admission ignores one full disk and no quota, and a replacement may become as full as the others are.
func findMoveShortages(reports map[uint64]*wire.StoreReport, stayingIDs []uint64, placements map[uint32]*wire.GroupPlacement, sizes shardSizes) map[uint64]int64 {
	// A store that is down uses up the exemption of one disk too.
	var oldFullCount, newFullCount, growingShortCount int
	for _, report := range reports {
		if report == nil || countMissingDiskBytes(report, sizes) > 0 {
			oldFullCount++
		}
	}
	missingBytes, isHeld := map[uint64]int64{}, false
	for _, id := range stayingIDs {
		forecast := forecastMove(id, reports[id], placements, sizes)
		diskBytes := max(forecast.missingDiskBytes, countMissingDiskBytes(reports[id], sizes))
		if missingBytes[id] = max(diskBytes, forecast.missingQuotaBytes); diskBytes > 0 {
			newFullCount++
		}
		if forecast.missingDiskBytes+forecast.missingQuotaBytes > 0 {
			growingShortCount++
		}
		isHeld = isHeld || forecast.isExhausted ||
			forecast.missingQuotaBytes > 0 && !isAnyQuotaAsFull(reports, len(listPlacedShards(placements, id)), reports[id].Space.QuotaBytes)
	}
	if isHeld || growingShortCount > 1 || newFullCount > max(1, oldFullCount) {
		return missingBytes
	}
	return nil
}

// isAnyQuotaAsFull reports whether a store already has shardCount shards or more, in a quota of at most quotaBytes.
func isAnyQuotaAsFull(reports map[uint64]*wire.StoreReport, shardCount int, quotaBytes int64) bool {
	for _, report := range reports {
		if ownBytes := report.GetSpace().GetQuotaBytes(); ownBytes > 0 && ownBytes <= quotaBytes && len(listFilledShards(report)) >= shardCount {
			return true
		}
	}
	return false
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
