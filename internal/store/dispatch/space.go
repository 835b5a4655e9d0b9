package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// Every store measures its space, and learns that of the others with their heartbeats. Large results wait while that is below the reserve,
// which is for compactions and for the commits that expire results. New invocations are refused a margin
// earlier, which is for the results of accepted ones. The largest functions stop before that, and leave the
// remaining space to the others. The one store that has least counts as failed, if the groups can do without it.
// journal/result-space.md has the reasons.
const (
	spacePollInterval = 100 * time.Millisecond

	// A function may hold shareFactor times the space that is still available, so one alone leaves 1/17.
	shareFactor = replication.FunctionShareFactor
	// Anonymous callers choose the size of their events. Those of one function that are unfinished may take
	// 1/anonymousShareDivisor of the available space, so that they cannot use it up by failing together.
	anonymousShareDivisor = 2
	// A public URL stops when a function that it can reach holds urlShareFactor times the available space. Its requests in
	// flight cannot bring that above maxURLShareFactor, which leaves the rest of the share to callers with a permit.
	urlShareFactor, maxURLShareFactor = 8, 12
	// reportedShareFactor leaves room for the expected results, of which a store knows only a part.
	reportedShareFactor = urlShareFactor / 2

	// An accepted invocation needs its calls to finish, so those may exceed the quota by 1/callQuotaDivisor of it,
	// and by minCallQuotaBytes at least. They stop when their function holds that much and callShareFactor times the
	// available space, which its callers' arrivals never cause, because those stop at shareFactor.
	callShareFactor   = 2 * shareFactor
	callQuotaDivisor  = 8
	minCallQuotaBytes = 64 << 20
)

// spaceVerdict is what the stores' space allows.
type spaceVerdict struct {
	// shortage is the reason to refuse new invocations, or empty.
	shortage string
	// functionShortages holds the reason for each function that has used up its share.
	functionShortages map[string]string
	// callShortage is the reason to refuse calls between functions too, or empty.
	callShortage string
	// callShortages holds the reason for each function whose calls have used up its share.
	callShortages map[string]string
	// queuedCallShortages also counts each function's backlog, as functionShortages does.
	queuedCallShortages map[string]string
	// startShortages also counts each function's expected results, as functionShortages does. Calls do not, because their callers
	// may be the ones whose results are expected.
	startShortages map[string]string
	// urlShortages holds the reason for each function that public URLs may no longer reach.
	urlShortages map[string]string
	// urlBytes replaces availableBytes for the public URLs that reach a large function.
	urlBytes map[string]int64
	// shardBytes holds the size of each local shard's results when this store was measured.
	shardBytes map[*shard]int64
	// availableBytes is that of the store that has least.
	availableBytes int64
	// endingBytes is the quota that the errors of queued events may still take. They leave as much as one function's results do.
	endingBytes int64
	// quotaBytes is the least quota.
	quotaBytes int64
	// isReserveReached makes large results wait.
	isReserveReached bool
}

func countAvailableDiskBytes(space *wire.StoreSpace) int64 {
	return space.GetFreeBytes() - space.GetReserveBytes() - space.GetMarginBytes()
}

func countAvailableQuotaBytes(space *wire.StoreSpace) int64 {
	return cmp.Or(space.GetQuotaBytes(), math.MaxInt64) - space.GetResultBytes()
}

func countAvailableBytes(space *wire.StoreSpace) int64 {
	return min(countAvailableDiskBytes(space), countAvailableQuotaBytes(space))
}

// evaluateSpace takes the space of each store, by name.
func evaluateSpace(spaces map[string]*wire.StoreSpace) *spaceVerdict {
	verdict := &spaceVerdict{
		functionShortages: map[string]string{}, callShortages: map[string]string{}, urlShortages: map[string]string{}, urlBytes: map[string]int64{},
		queuedCallShortages: map[string]string{}, startShortages: map[string]string{},
		availableBytes: math.MaxInt64, endingBytes: math.MaxInt64, quotaBytes: math.MaxInt64,
	}
	var expectedBytes int64
	expectedFunctionBytes := map[string]int64{}
	for _, space := range spaces {
		expectedBytes += space.GetExpectedBytes()
		addByteCounts(expectedFunctionBytes, space.GetExpectedFunctionBytes())
	}
	for _, name := range slices.Sorted(maps.Keys(spaces)) {
		space := spaces[name]
		availableBytes := countAvailableBytes(space) - expectedBytes
		verdict.availableBytes = min(verdict.availableBytes, availableBytes)
		verdict.quotaBytes = min(verdict.quotaBytes, cmp.Or(space.GetQuotaBytes(), math.MaxInt64))
		verdict.endingBytes = min(verdict.endingBytes, countAvailableQuotaBytes(space)-space.GetQuotaBytes()/(shareFactor+1))
		verdict.isReserveReached = verdict.isReserveReached || space.FreeBytes < space.ReserveBytes
		if availableBytes <= 0 {
			verdict.shortage = describeShortage(name, space, "")
		}
		if space.FreeBytes < space.ReserveBytes || countAvailableQuotaBytes(space) <= -max(space.QuotaBytes/callQuotaDivisor, minCallQuotaBytes) {
			verdict.callShortage = describeShortage(name, space, "")
		}
		for function, byteCount := range space.FunctionBytes {
			if known, isKnown := verdict.urlBytes[function]; !isKnown || availableBytes-byteCount/maxURLShareFactor < known {
				verdict.urlBytes[function] = availableBytes - byteCount/maxURLShareFactor
			}
			if byteCount/urlShareFactor >= availableBytes {
				verdict.urlShortages[function] = describeShortage(name, space, " of function "+function+" from public URLs")
			}
			if byteCount/shareFactor >= availableBytes {
				verdict.functionShortages[function] = describeShortage(name, space, " of function "+function)
			}
			if byteCount/callShareFactor >= availableBytes && byteCount >= minCallQuotaBytes {
				verdict.callShortages[function] = verdict.functionShortages[function]
			}
		}
		for function, byteCount := range expectedFunctionBytes {
			if byteCount += space.FunctionBytes[function]; byteCount/shareFactor >= availableBytes {
				verdict.functionShortages[function] = describeShortage(name, space, " of function "+function)
			}
			if byteCount/callShareFactor >= availableBytes && byteCount >= minCallQuotaBytes {
				verdict.startShortages[function] = verdict.functionShortages[function]
			}
		}
		// A backlog takes disk space, and none of the quota of results.
		diskBytes := countAvailableDiskBytes(space) - expectedBytes
		for function, queuedBytes := range space.QueuedBytes {
			byteCount := queuedBytes + space.FunctionBytes[function]
			shortage := fmt.Sprintf("the disk of store %s has no room for more queued invocations and results of function %s; add space, or let its queue drain", name, function)
			if byteCount/shareFactor >= diskBytes {
				verdict.functionShortages[function] = shortage
			}
			if byteCount/callShareFactor >= diskBytes && byteCount >= minCallQuotaBytes {
				verdict.queuedCallShortages[function] = shortage
			}
		}
	}
	return verdict
}

func addByteCounts(sums, byteCounts map[string]int64) {
	for function, byteCount := range byteCounts {
		sums[function] += byteCount
	}
}

// omitFullestDisk removes the limit of the disk that has least space. Its store's quota still counts.
func omitFullestDisk(spaces map[string]*wire.StoreSpace) {
	name := slices.MinFunc(slices.Sorted(maps.Keys(spaces)), func(a, b string) int {
		return cmp.Compare(countAvailableDiskBytes(spaces[a]), countAvailableDiskBytes(spaces[b]))
	})
	spaces[name] = proto.CloneOf(spaces[name])
	spaces[name].FreeBytes = math.MaxInt64
}

func describeShortage(storeName string, space *wire.StoreSpace, qualifier string) string {
	if countAvailableDiskBytes(space) <= countAvailableQuotaBytes(space) {
		return fmt.Sprintf("the disk of store %s has no room for new results%s; add space or lower --result-retention", storeName, qualifier)
	}
	return fmt.Sprintf("store %s has no room for new results%s in its --result-quota of %s; raise it or lower --result-retention",
		storeName, qualifier, humanize.IBytes(uint64(space.QuotaBytes)))
}

// describeShortages returns the reasons for all refusals, or "".
func (v *spaceVerdict) describeShortages() string {
	return cmp.Or(v.shortage, strings.Join(slices.Sorted(maps.Values(v.functionShortages)), "; "))
}

func (l *leader) GetSpaceShortage(function string, use coordinator.SpaceUse) string {
	verdict := l.service.getSpaceVerdict()
	switch {
	case use == coordinator.SpaceForCall:
		return cmp.Or(verdict.callShortage, verdict.callShortages[function])
	case use == coordinator.SpaceForQueuedCall:
		return cmp.Or(verdict.callShortage, verdict.callShortages[function], verdict.queuedCallShortages[function])
	case use == coordinator.SpaceForStart:
		return cmp.Or(verdict.callShortage, verdict.callShortages[function], verdict.startShortages[function])
	case verdict.shortage != "" || len(verdict.functionShortages) == 0:
		return verdict.shortage
	}
	// An arrival brings calls, which their functions' shares no longer stop.
	return l.findShortage(function, verdict.functionShortages)
}

// findShortage returns the entry of shortages for function or for one that it can reach, or "".
func (l *leader) findShortage(function string, shortages map[string]string) string {
	if len(shortages) == 0 {
		return ""
	}
	shortage := shortages[function]
	for _, callee := range l.ledger.ListCallees(function) {
		shortage = cmp.Or(shortage, shortages[callee])
	}
	return shortage
}

// GetAnonymousShortage also counts what the shard has saved since the verdict, because small requests can fill a small quota between two polls.
func (l *leader) GetAnonymousShortage(function string, eventBytes int) string {
	verdict := l.service.getSpaceVerdict()
	if shortage := l.findShortage(function, verdict.urlShortages); shortage != "" {
		return shortage
	}
	availableBytes := verdict.availableBytes
	if urlBytes, isLarge := verdict.urlBytes[function]; isLarge {
		availableBytes = min(availableBytes, urlBytes)
	}
	if int64(eventBytes)+l.countBytesSince(verdict) > availableBytes/anonymousShareDivisor/int64(max(1, l.service.config.Router.ShardCount())) {
		return "a store has too little room to keep this request of a public URL if it fails"
	}
	return ""
}

// HasQuotaForEnding gives each shard an equal part. An event that is large for that part waits only until half of the quota is free.
func (l *leader) HasQuotaForEnding(eventBytes int) bool {
	verdict, shardCount := l.service.getSpaceVerdict(), int64(max(1, l.service.config.Router.ShardCount()))
	return l.countBytesSince(verdict)+min(int64(eventBytes), verdict.quotaBytes/2/shardCount) <= verdict.endingBytes/shardCount
}

// countBytesSince returns the size of the results that the shard has saved since verdict.
func (l *leader) countBytesSince(verdict *spaceVerdict) int64 {
	measuredBytes, isMeasured := verdict.shardBytes[l.shard]
	if !isMeasured {
		return 0
	}
	return max(0, l.ledger.CountResultBytes()-measuredBytes)
}

// describeShortages adds the public URLs that are refused, if nothing else is.
func (l *leader) describeShortages() string {
	verdict := l.service.getSpaceVerdict()
	description := verdict.describeShortages()
	for _, function := range l.ledger.ListPublicFunctions() {
		description = cmp.Or(description, l.findShortage(function, verdict.urlShortages))
	}
	return description
}

func (s *Service) getSpaceVerdict() *spaceVerdict { return s.spaceVerdict.Load() }

// pollSpace updates the verdict until ctx ends.
func (s *Service) pollSpace(ctx context.Context) {
	for s.config.GetDiskSpace != nil && clock.Sleep(ctx, spacePollInterval) {
		own, shardBytes := s.measureSpace()
		spaces, isRedundant := s.config.ExchangeSpace(own)
		if isRedundant {
			omitFullestDisk(spaces)
		}
		verdict := evaluateSpace(spaces)
		verdict.shardBytes = shardBytes
		// A leader cannot decline its own entries, so it holds large results until it has handed over.
		verdict.isReserveReached = verdict.isReserveReached || own.GetFreeBytes() < own.GetReserveBytes()
		if previous := s.spaceVerdict.Swap(verdict); previous.describeShortages() == "" && verdict.describeShortages() != "" {
			s.shortageLog.Do(func() { s.config.Logger.Warn("refusing new invocations", "reason", verdict.describeShortages()) })
		}
	}
}

// measureSpace returns nil while the disk has not been measured.
func (s *Service) measureSpace() (space *wire.StoreSpace, shardBytes map[*shard]int64) {
	space = proto.CloneOf(s.config.GetDiskSpace())
	if space == nil {
		return nil, nil
	}
	space.QuotaBytes, shardBytes = s.config.ResultQuotaBytes, map[*shard]int64{}
	var queuedBytes int64
	for _, value := range s.shards.Range {
		local := value.(*shard)
		shardBytes[local] = local.ledger.CountResultBytes()
		space.ResultBytes += shardBytes[local]
		queuedBytes += local.ledger.CountBacklogBytes()
	}
	if availableBytes := countAvailableBytes(space); (space.ResultBytes+queuedBytes)/reportedShareFactor >= availableBytes {
		s.measureFunctions(space, availableBytes)
	}
	space.ExpectedFunctionBytes = map[string]int64{}
	for l := range s.listLeaders {
		byteCounts, _ := askLeader(l.ctx, l, func(reply func(map[string]int64)) { reply(l.coordinator.EstimateResultBytes()) }) // nil after the term
		addByteCounts(space.ExpectedFunctionBytes, byteCounts)
	}
	for _, byteCount := range space.ExpectedFunctionBytes {
		space.ExpectedBytes += byteCount
	}
	return space, shardBytes
}

// measureFunctions adds the functions that are near their share of availableBytes to space.
func (s *Service) measureFunctions(space *wire.StoreSpace, availableBytes int64) {
	space.FunctionBytes, space.QueuedBytes = map[string]int64{}, map[string]int64{}
	// Without available space, results have no shares, so that the calls of every function can use the margin.
	minBytes := int64(minCallQuotaBytes)
	if availableBytes > 0 {
		minBytes = availableBytes * reportedShareFactor
	}
	for _, value := range s.shards.Range {
		replica := value.(*shard).ledger
		if replica.AddBacklogBytes(space.QueuedBytes); availableBytes > 0 {
			replica.AddFunctionBytes(space.FunctionBytes)
		}
	}
	maps.DeleteFunc(space.QueuedBytes, func(function string, byteCount int64) bool { return byteCount+space.FunctionBytes[function] < minBytes })
	maps.DeleteFunc(space.FunctionBytes, func(function string, byteCount int64) bool { return byteCount+space.QueuedBytes[function] < minBytes })
}
