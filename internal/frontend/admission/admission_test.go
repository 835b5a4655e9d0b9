package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

const (
	stepTime  = 250 * time.Microsecond
	lateDelay = 28 * time.Millisecond
)

// modelCluster decides requests in order, at most capacity of them in a second and each after baseDelay.
type modelCluster struct {
	window    *Window
	random    *rand.Rand
	capacity  float64
	baseDelay time.Duration
	// busyUntil is when the last queued request leaves the bottleneck.
	busyUntil time.Time
	queue     []queuedRequest

	refusedCounts map[string]int
	delays        []time.Duration
}

type queuedRequest struct {
	ticket                  *Ticket
	startTime, decisionTime time.Time
}

// testModel takes the utilization that the gateway's 4 cores show.
func testModel(t *testing.T, capacity, utilization float64, test func(m *modelCluster)) {
	t.Helper()
	synctest.Test(t, func(*testing.T) {
		test(&modelCluster{
			window: NewWindow(4, func() float64 { return utilization }), random: rand.New(rand.NewPCG(1, 0)), capacity: capacity, baseDelay: 5 * time.Millisecond,
		})
	})
}

// runLoad offers random arrivals at the rate of each function, and counts from zero.
func (m *modelCluster) runLoad(duration time.Duration, functions []string, rates ...float64) {
	m.refusedCounts, m.delays = map[string]int{}, nil
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(stepTime) {
		for ; len(m.queue) > 0 && !m.queue[0].decisionTime.After(time.Now()); m.queue = m.queue[1:] {
			delay := time.Since(m.queue[0].startTime)
			if m.delays = append(m.delays, delay); delay > lateDelay {
				m.queue[0].ticket.RecordLateDecision(float64(delay) / float64(lateDelay))
			}
			m.queue[0].ticket.Release()
		}
		for index, function := range functions {
			for range int(rates[index%len(rates)]*stepTime.Seconds() + m.random.Float64()) {
				m.offerRequest(function)
			}
		}
	}
}

func (m *modelCluster) offerRequest(function string) {
	ticket := m.window.Admit(function, 0)
	if ticket == nil {
		m.refusedCounts[function]++
		return
	}
	m.busyUntil = slices.MaxFunc([]time.Time{time.Now(), m.busyUntil}, time.Time.Compare).Add(time.Duration(float64(time.Second) / m.capacity))
	m.queue = append(m.queue, queuedRequest{ticket, time.Now(), m.busyUntil.Add(m.baseDelay)})
}

func TestOverloadKeepsGoodputAndDelayAndSparesOtherFunctions(t *testing.T) {
	functions := []string{"surging", "steady"}
	for capacity, utilization := range map[float64]float64{1000: 1, 8000: 0.7, 40_000: 0.7} {
		testModel(t, capacity, utilization, func(m *modelCluster) {
			m.runLoad(3*time.Second, functions, 5*capacity, 50)
			m.runLoad(5*time.Second, functions, 5*capacity, 50)
			assert.Greater(t, float64(len(m.delays)), 0.95*5*capacity)
			assert.Less(t, slices.Max(m.delays), interval)
			assert.Zero(t, m.refusedCounts["steady"])
			assert.InDelta(t, 5, m.window.GetOverloadFactor(), 2)

			m.runLoad(200*time.Millisecond, functions, capacity/4, 50)
			m.runLoad(time.Second, functions, capacity/4, 50)
			assert.Empty(t, m.refusedCounts, "after the overload")
			assert.InDelta(t, 1, m.window.GetOverloadFactor(), 0)
		})
	}
}

// The window learns of an overload only from late decisions, by which time the queue has formed.
func TestStepIntoAnOverloadQueuesNoRequestBeyondItsDeadline(t *testing.T) {
	var maxDelay time.Duration
	testModel(t, 1000, 1, func(m *modelCluster) {
		m.runLoad(time.Second, []string{"f"}, 3000)
		maxDelay = slices.Max(m.delays)
	})
	knownfailure.Expect(t, "the first 300 ms of an overload admit more requests than can be decided in time", func(t require.TestingT) {
		require.Less(t, maxDelay, 50*time.Millisecond)
	})
}

func TestOverloadByManyFunctionsIsBounded(t *testing.T) {
	var functions []string
	for index := range 300 {
		functions = append(functions, fmt.Sprint(index))
	}
	testModel(t, 8000, 1, func(m *modelCluster) {
		m.runLoad(3*time.Second, functions, 100)
		m.runLoad(2*time.Second, functions, 100)
		assert.Greater(t, len(m.delays), 15_000)
		assert.Less(t, slices.Max(m.delays), interval)
	})
}

func TestDelayThatIsNoQueueRefusesNothingBelowTheFloor(t *testing.T) {
	testModel(t, 20_000, 0.7, func(m *modelCluster) {
		m.baseDelay = 30 * time.Millisecond
		m.runLoad(5*time.Second, []string{"f"}, 4000)
		assert.Empty(t, m.refusedCounts)
	})
}

func TestOneStallRefusesNothing(t *testing.T) {
	testModel(t, 20_000, 1, func(m *modelCluster) {
		m.runLoad(time.Second, []string{"f"}, 6000)
		m.busyUntil = time.Now().Add(35 * time.Millisecond)
		m.runLoad(time.Second, []string{"f"}, 6000)
		assert.Empty(t, m.refusedCounts)
	})
}

func TestWaitingRequestsTakeReleasedAndExpiredTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, startTime := NewWindow(1, nil), time.Now()
		var tickets []*Ticket
		for ticket := w.Admit("f", 0); ticket != nil; ticket = w.Admit("f", 0) {
			tickets = append(tickets, ticket)
		}
		require.Len(t, tickets, maxLimitPerCore/2)
		require.Nil(t, w.Admit("f", time.Millisecond))

		delays := make(chan time.Duration, 2*maxLimitPerCore)
		var waiters sync.WaitGroup
		for range cap(delays) {
			waiters.Go(func() {
				assert.NotNil(t, w.Admit("f", time.Second))
				delays <- time.Since(startTime)
			})
		}
		synctest.Wait()
		for _, ticket := range tickets[:3] {
			ticket.Release()
			ticket.Release()
		}
		synctest.Wait()
		require.Len(t, delays, 3)
		waiters.Wait()
		require.Less(t, time.Since(startTime), 10*interval)
	})
}
