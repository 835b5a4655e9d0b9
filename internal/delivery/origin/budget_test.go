package origin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestBudgetVerdictsForOneChunk(t *testing.T) {
	silent := func(milliseconds uint32, searched bool, holders ...string) *wire.ReaderReport {
		return &wire.ReaderReport{SilentHolders: holders, SilenceMs: milliseconds, Searched: searched}
	}
	steps := []struct {
		name, reader string
		report       *wire.ReaderReport
		expected     verdict
	}{
		{"first reader", "a", nil, grantFirstRead},
		{"hedge of the same reader", "a", &wire.ReaderReport{Hedge: true, Searched: true}, redirectToHolders},
		{"second reader", "b", nil, redirectToHolders},
		{"short silence", "b", silent(20, true, "a"), redirectToHolders},
		{"long silence", "b", silent(300, false, "a"), searchHolders},
		{"long silence and a search", "b", silent(300, true, "a"), grantSecondRead},
		{"budget spent and holders silent", "c", silent(300, false, "a", "b"), searchHolders},
		{"no timeout permits a third read", "c", silent(3600e3, true, "a", "b"), redirectToHolders},
		{"one holder lost", "c", &wire.ReaderReport{LostHolders: []string{"a"}, Searched: true}, redirectToHolders},
		{"both holders lost", "c", &wire.ReaderReport{LostHolders: []string{"b"}}, searchHolders},
		{"no copy left", "c", &wire.ReaderReport{Searched: true}, grantExcessRead},
		{"request that a hedge overtook", "c", nil, redirectToHolders},
	}
	b, now := newBudget(), time.Now()
	for _, step := range steps {
		now = now.Add(time.Second)
		actual, _ := b.decide(now, claim{reader: step.reader, report: step.report})
		require.Equal(t, step.expected, actual, step.name)
	}
}

func TestHolderGetsASecondReadOnlyForItsOwnLoss(t *testing.T) {
	b, now := newBudget(), time.Now()
	for index, step := range []struct {
		report   *wire.ReaderReport
		expected verdict
	}{
		{&wire.ReaderReport{Hedge: true}, grantFirstRead},
		{nil, redirectToHolders},
		{&wire.ReaderReport{LostHolders: []string{"b"}}, searchHolders},
		{&wire.ReaderReport{LostHolders: []string{"a"}}, grantSecondRead},
	} {
		actual, _ := b.decide(now, claim{reader: "a", report: step.report})
		require.Equal(t, step.expected, actual, "step %d", index)
	}
}

func TestRevokedGrantIsNotCounted(t *testing.T) {
	b := newBudget()
	b.decide(time.Now(), claim{reader: "a"})
	b.revoke(claim{reader: "a"})
	actual, _ := b.decide(time.Now(), claim{reader: "b"})
	require.Equal(t, grantFirstRead, actual)
}

// simulatedFetch is a host that has bypassed the trees and needs one chunk from the origin.
type simulatedFetch struct {
	host, chunkIndex int
	report           *wire.ReaderReport
}

// simulateReaders has every host ask the budget for every chunk. Each step advances a random fetch, which
// reorders messages and makes reports stale. It returns the reads as a multiple of the chunk count.
func simulateReaders(t *testing.T, seed uint64, falseSilenceRate float64, falseSilenceMs uint32, crashCount int) float64 {
	const hostCount, chunkCount = 32, 400
	random, b := rand.New(rand.NewPCG(seed, 0)), newBudget()
	hostIndexes, names := map[string]int{}, make([]string, hostCount)
	var hasChunk [hostCount][chunkCount]bool
	var isCrashed [hostCount]bool
	var fetches []*simulatedFetch
	for host := range hostCount {
		names[host] = fmt.Sprint("host-", host)
		hostIndexes[names[host]] = host
		for chunkIndex := range chunkCount {
			fetches = append(fetches, &simulatedFetch{host: host, chunkIndex: chunkIndex})
		}
	}
	readCount := 0
	for step := 1; len(fetches) > 0; step++ {
		if step > 1e7 {
			t.Fatalf("seed %d: fetches do not finish", seed)
		}
		if step%300 == 0 && step/300 <= crashCount {
			failedHost := random.IntN(hostCount)
			isCrashed[failedHost], hasChunk[failedHost] = true, [chunkCount]bool{}
		}
		index := random.IntN(len(fetches))
		fetch := fetches[index]
		if !isCrashed[fetch.host] {
			hash := chunk.Hash{byte(fetch.chunkIndex), byte(fetch.chunkIndex >> 8)}
			decision, holders := b.decide(time.Time{}, claim{hash: hash, reader: names[fetch.host], report: fetch.report})
			fetch.report = &wire.ReaderReport{SilenceMs: falseSilenceMs, Searched: fetch.report.GetSearched() || decision == searchHolders}
			isDone := decision >= grantFirstRead
			if isDone {
				readCount++
			} else if decision == searchHolders {
				isDone = slices.ContainsFunc(hasChunk[:], func(held [chunkCount]bool) bool {
					return held[fetch.chunkIndex] && random.Float64() >= falseSilenceRate
				})
			}
			for _, holder := range holders {
				switch host := hostIndexes[holder]; {
				case !isCrashed[host] && random.Float64() < falseSilenceRate:
					fetch.report.SilentHolders = append(fetch.report.SilentHolders, holder)
				case hasChunk[host][fetch.chunkIndex]:
					isDone = true
				default:
					fetch.report.LostHolders = append(fetch.report.LostHolders, holder)
				}
			}
			if hasChunk[fetch.host][fetch.chunkIndex] = isDone; !isDone {
				continue
			}
		}
		fetches[index] = fetches[len(fetches)-1]
		fetches = fetches[:len(fetches)-1]
	}
	return float64(readCount) / chunkCount
}

func TestSimulatedReadersStayWithinTheBound(t *testing.T) {
	cases := []struct {
		name             string
		falseSilenceRate float64
		falseSilenceMs   uint32
		crashCount       int
		limit            float64
	}{
		{"no fault", 0, 0, 0, 1},
		{"half of all probes are late", 0.5, 30, 0, 1.03},
		{"half of all probes are very late", 0.5, 100, 0, 1.08},
		{"late probes and a crash", 0.5, 30, 1, 1.1},
		{"nearly all probes time out", 0.9, 5000, 0, 2.99},
		{"timeouts and eight crashes", 0.5, 5000, 8, 2.99},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			worst := 0.0
			for seed := range uint64(10) {
				worst = max(worst, simulateReaders(t, seed, c.falseSilenceRate, c.falseSilenceMs, c.crashCount))
			}
			t.Logf("worst of 10 seeds: %.3fx", worst)
			require.LessOrEqual(t, worst, c.limit)
		})
	}
}

func TestOnlyARepeatedLossNeedsASearch(t *testing.T) {
	b, now := newBudget(), time.Now()
	for index, step := range []struct {
		delay       time.Duration
		hasSearched bool
		expected    verdict
	}{
		{0, false, grantFirstRead},
		{time.Hour, false, grantSecondRead},
		// Only the owner may have lost the chunk, while the hosts that read it from there still have it.
		{time.Hour, false, searchHolders},
		{time.Hour, false, searchHolders},
		{time.Second, true, grantExcessRead},
		{time.Second, false, grantSecondRead},
		{time.Second, false, searchHolders},
	} {
		now = now.Add(step.delay)
		report := &wire.ReaderReport{LostHolders: []string{fmt.Sprint(index - 1)}, Searched: step.hasSearched}
		actual, _ := b.decide(now, claim{reader: fmt.Sprint(index), report: report})
		require.Equal(t, step.expected, actual, "step %d", index)
	}
}

func TestOldChunkOfASilentHolderIsReadAgainOnce(t *testing.T) {
	b, now := newBudget(), time.Now()
	b.decide(now, claim{reader: "a"})
	for _, step := range []struct {
		reader    string
		silenceMs uint32
		expected  verdict
	}{{"b", 199, redirectToHolders}, {"b", 200, grantSecondRead}, {"c", 200, redirectToHolders}, {"c", 3600e3, redirectToHolders}} {
		now = now.Add(2 * evictionAge)
		report := &wire.ReaderReport{SilentHolders: []string{"a", "b"}, SilenceMs: step.silenceMs, Searched: true}
		actual, _ := b.decide(now, claim{reader: step.reader, report: report})
		require.Equal(t, step.expected, actual, "%+v", step)
	}
}
