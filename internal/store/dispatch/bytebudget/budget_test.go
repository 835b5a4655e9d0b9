package bytebudget

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const stepTime = 250 * time.Microsecond

// modelStore commits reservations in order, at most capacity of them in a second and each after baseDelay.
type modelStore struct {
	*Budget
	random    *rand.Rand
	now       time.Time
	capacity  float64
	baseDelay time.Duration
	// busyUntil is when the last queued reservation leaves the bottleneck.
	busyUntil time.Time
	queue     []queuedCommit
	modelCounts
}

type modelCounts struct {
	offered, admitted map[string]int
	delays            []time.Duration
}

type queuedCommit struct {
	reservation           *Reservation
	startTime, commitTime time.Time
}

func newModelStore(capacity float64) *modelStore {
	return &modelStore{Budget: New(0, 1), baseDelay: 5 * time.Millisecond, random: rand.New(rand.NewPCG(1, 0)), now: time.Unix(1e9, 0), capacity: capacity}
}

// runLoad offers random arrivals at the rate of each function, and counts from zero.
func (m *modelStore) runLoad(duration time.Duration, functions []string, rates ...float64) {
	m.modelCounts = modelCounts{offered: map[string]int{}, admitted: map[string]int{}}
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(stepTime) {
		for ; len(m.queue) > 0 && !m.queue[0].commitTime.After(m.now); m.queue = m.queue[1:] {
			m.delays = append(m.delays, m.now.Sub(m.queue[0].startTime))
			m.ObserveCommit(m.now, m.now.Sub(m.queue[0].startTime), 0)
			m.Release(m.queue[0].reservation, true)
		}
		for index, function := range functions {
			for range int(rates[index%len(rates)]*stepTime.Seconds() + m.random.Float64()) {
				m.offerEvent(function)
			}
		}
	}
}

func (m *modelStore) offerEvent(function string) {
	m.offered[function]++
	if reservation := m.Reserve(m.now, function, 100, false); reservation != nil {
		m.admitted[function]++
		m.busyUntil = slices.MaxFunc([]time.Time{m.now, m.busyUntil}, time.Time.Compare).Add(time.Duration(float64(time.Second) / m.capacity))
		m.queue = append(m.queue, queuedCommit{reservation, m.now, m.busyUntil.Add(m.baseDelay)})
	}
}

func TestOverloadKeepsGoodputAndDelayAndSparesOtherFunctions(t *testing.T) {
	functions := []string{"surging", "steady"}
	for _, capacity := range []float64{4000, 20_000, 80_000} {
		m := newModelStore(capacity)
		m.runLoad(2*time.Second, functions, 3*capacity, 200)
		m.runLoad(5*time.Second, functions, 3*capacity, 200)
		require.Greater(t, float64(len(m.delays)), 0.95*5*capacity)
		require.Less(t, slices.Max(m.delays), 2*targetDelay)
		require.Equal(t, m.offered["steady"], m.admitted["steady"])

		m.runLoad(200*time.Millisecond, functions, capacity/2, 200)
		m.runLoad(time.Second, functions, capacity/2, 200)
		require.Equal(t, m.offered, m.admitted, "after the overload")
	}
}

func TestOverloadByManyFunctionsIsBounded(t *testing.T) {
	var functions []string
	for index := range 300 {
		functions = append(functions, string(rune('a'+index)))
	}
	m := newModelStore(10_000)
	m.runLoad(2*time.Second, functions, 100)
	m.runLoad(2*time.Second, functions, 100)
	require.Greater(t, len(m.delays), 19_000)
	require.Less(t, slices.Max(m.delays), 2*targetDelay)
}

func TestSlowDiskRefusesNothingThatTheProcessorsCanCommit(t *testing.T) {
	m := newModelStore(20_000)
	m.Budget, m.baseDelay = New(0, 8), 22*time.Millisecond
	m.runLoad(5*time.Second, []string{"f"}, 8300)
	require.Equal(t, m.offered, m.admitted)
}

func TestOneStallRefusesNothing(t *testing.T) {
	m := newModelStore(20_000)
	m.runLoad(time.Second, []string{"f"}, 8000)
	m.busyUntil = m.now.Add(30 * time.Millisecond)
	m.runLoad(time.Second, []string{"f"}, 8000)
	require.Equal(t, m.offered, m.admitted)
}

func TestLargePayloadsRefuseNoSmallOrNestedOnes(t *testing.T) {
	b, now := New(1e9, 1), time.Unix(1e9, 0)
	largest := b.Reserve(now, "f", 6<<20, false)
	require.NotNil(t, largest)
	require.Nil(t, b.Reserve(now, "other", 1<<20, false))
	admittedCount := 0
	for b.Reserve(now, "f", 100, false) != nil {
		admittedCount++
	}
	require.Greater(t, admittedCount, 1000)
	require.NotNil(t, b.Reserve(now, "f", 100, true))

	b.Release(largest, true)
	require.NotNil(t, b.Reserve(now, "other", 1<<20, false))
}

func TestChargesAlwaysFitAndRefuseArrivals(t *testing.T) {
	budget, now := New(0, 1), time.Unix(1e9, 0)
	var charges []*Reservation
	for range 3 * maxLimitBytes / overheadBytes {
		charges = append(charges, budget.Charge("shop", 0))
	}
	require.Nil(t, budget.Reserve(now, "shop", 0, false))
	for _, charge := range charges {
		budget.Release(charge, true)
	}
	require.NotNil(t, budget.Reserve(now, "shop", 0, false))
}
