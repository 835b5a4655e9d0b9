package coordinator

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
)

var (
	firstSeed = flag.Uint64("simulation.seed", 1, "first seed of TestSimulation")
	seedCount = flag.Uint64("simulation.count", 100, "number of seeds of TestSimulation")
)

const (
	simLoadTime     = 4 * time.Second
	simRequestCount = 1500
	simFaultCount   = 25
	simDeployCount  = 12
)

// simFunctions maps each function to the caps that its deploys draw from.
var simFunctions = []struct {
	name string
	caps []uint32
}{
	{"uncapped", []uint32{0}},
	{"serial", []uint32{1}},
	{"capped", []uint32{5}},
	{"changing", []uint32{0, 1, 3, 64}},
}

func TestSimulation(t *testing.T) {
	metrics := NewMetrics(nil)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSimulation(t, seed, 0, metrics)
		if seed%2 == 0 {
			runSimulation(t, seed, 0.5, metrics)
		}
	}
	for _, path := range []struct {
		name    string
		counter prometheus.Counter
	}{
		{"acceptances", metrics.acceptances},
		{"acceptances without a slot", metrics.unplacedAcceptances},
		{"attachments", metrics.attachments},
		{"abandoned requests", metrics.abandonments},
		{"adoptions", metrics.adoptions},
		{"rejected releases", metrics.rejectedReleases},
		{"superseded reports", metrics.supersededReports},
		{"reruns after an epoch's end", metrics.reruns.WithLabelValues("epoch_ended")},
		{"reruns after a platform error", metrics.reruns.WithLabelValues("platform_error")},
		{"exhausted attempts", metrics.platformErrors},
		{"refusals for capacity", metrics.refusals.WithLabelValues(causeCapacity.label)},
		{"refusals for the backlog", metrics.refusals.WithLabelValues(causeBacklog.label)},
		{"offers without an event", metrics.refusals.WithLabelValues(causeEvent.label)},
		{"refusals for a gateway", metrics.refusals.WithLabelValues(causeGateway.label)},
		{"refusals for the cap", metrics.refusals.WithLabelValues(causeConcurrency.label)},
	} {
		count := testutil.ToFloat64(path.counter)
		t.Logf("%s: %.0f", path.name, count)
		require.True(t, count > 0 || *seedCount < 100, "the simulation reached no %s", path.name)
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	expected, actual := runSimulation(t, 7, 0, NewMetrics(nil)), runSimulation(t, 7, 0, NewMetrics(nil))
	require.Equal(t, expected.eventCount, actual.eventCount)
	require.Equal(t, expected.shards[0].committed.state, actual.shards[0].committed.state)
}

// runSimulation draws a world and its fault rates from seed, and runs it.
func runSimulation(t *testing.T, seed uint64, offerShare float64, metrics *Metrics) *world {
	w := newWorld(t, worldConfig{seed: seed, shardCount: 1 + int(seed%4), hostCount: 4, slotCount: 2 + int(seed%7), maxAttempts: 3}, metrics)
	w.offerShare = offerShare
	w.drawFaultRates()
	w.faults.latePayload = offerShare / 2
	w.runLoadUntilQuiescent()
	return w
}

func (w *world) drawFaultRates() {
	drawRate := func(limit float64) float64 { return limit * w.random.Float64() * float64(w.random.IntN(2)) }
	w.faults = faultRates{
		loss: drawRate(0.1), duplication: drawRate(0.1), longDelay: drawRate(0.05), platformError: drawRate(0.4), stalePlacement: drawRate(0.3),
	}
}

// runLoadUntilQuiescent offers load under faults, then stops the faults and lets everything finish.
func (w *world) runLoadUntilQuiescent() {
	w.scheduleDeploys()
	w.scheduleRequests()
	w.scheduleFaults()
	w.advanceTime(simLoadTime)
	w.faults = faultRates{}
	w.advanceTime(time.Minute)
	w.checker.checkQuiescence()
}

// scheduleDeploys lets deploys of one function overlap, so shards see them in different orders.
func (w *world) scheduleDeploys() {
	generation := uint64(0)
	for _, function := range simFunctions {
		deploy := func() {
			generation++
			w.deployVersion(buildVersion(function.name, generation, function.caps[w.random.IntN(len(function.caps))]))
		}
		w.schedule(w.drawDelay(50*time.Millisecond), deploy)
		for range simDeployCount {
			w.schedule(w.drawDelay(simLoadTime), deploy)
		}
	}
}

// scheduleRequests sends several requests for each ID: retries, reads and conflicting events.
func (w *world) scheduleRequests() {
	for index := 0; index < simRequestCount; {
		key := ledger.Key{Function: simFunctions[w.random.IntN(len(simFunctions))].name, InvocationID: fmt.Sprint(index)}
		delay := w.drawDelay(simLoadTime)
		for requestIndex := range 1 + w.random.IntN(4) {
			index++
			event := []byte("event " + key.InvocationID)
			if w.drawChance(0.2) {
				event = nil
			} else if w.drawChance(0.1) {
				event = []byte("another event")
			}
			w.schedule(delay, func() { w.sendRequestWithNewID(key, event, w.drawChance(0.5), requestIndex == 0) })
			delay += w.drawDelay([]time.Duration{2 * time.Millisecond, 200 * time.Millisecond}[w.random.IntN(2)])
		}
	}
}

func (w *world) scheduleFaults() {
	for range simFaultCount {
		w.schedule(w.drawDelay(simLoadTime), func() {
			switch shard := w.shards[w.random.IntN(len(w.shards))]; w.random.IntN(3) {
			case 0:
				w.crashHost(w.random.IntN(len(w.hosts)), w.drawDelay(300*time.Millisecond), w.drawDelay(300*time.Millisecond))
			case 1:
				shard.replaceLeader(0)
			default:
				shard.replaceLeader(w.drawDelay(time.Second))
			}
		})
	}
}
