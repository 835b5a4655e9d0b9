package e2e

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// These tests produce the figures of journal/durable-queue.md. They take minutes, and time what they do.
var loadEventCount = flag.Int("queue.events", 0, "run the load tests of the queue, with this many events")

func startLoadCluster(t *testing.T, options localcluster.Options) *testCluster {
	if *loadEventCount == 0 {
		t.Skip("needs -queue.events")
	}
	return startCluster(t, options)
}

// runConcurrently calls run with every index below count, and returns the calls per second.
func runConcurrently(count, concurrency int, run func(index int)) float64 {
	var workers sync.WaitGroup
	var next atomic.Int64
	startTime := time.Now()
	for range concurrency {
		workers.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				run(index)
			}
		})
	}
	workers.Wait()
	return float64(count) / time.Since(startTime).Seconds()
}

func formatPercentiles(durations []time.Duration) string {
	slices.Sort(durations)
	return fmt.Sprintf("p50 %v, p99 %v of %d", durations[len(durations)/2].Round(100*time.Microsecond), durations[len(durations)*99/100].Round(100*time.Microsecond), len(durations))
}

func (c *testCluster) readNodeMetric(t *testing.T, name, series string) float64 {
	node, err := c.GetNode(name)
	require.NoError(t, err)
	response, err := http.Get(node.MetricsURL)
	require.NoError(t, err)
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	match := regexp.MustCompile(`\n` + regexp.QuoteMeta(series) + ` (\S+)`).FindSubmatch(metrics)
	require.NotNil(t, match, "%s has no series %s", name, series)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}

func (c *testCluster) logStoreMemory(t *testing.T, stage string) {
	var sizes, heapSizes []int
	for _, name := range c.NodeNames(api.RoleStore) {
		node, err := c.GetNode(name)
		require.NoError(t, err)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		require.NoError(t, err)
		kilobytes, err := strconv.Atoi(string(regexp.MustCompile(`RssAnon:\s+(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		heapBytes := c.readNodeMetric(t, name, "go_memstats_next_gc_bytes")
		sizes, heapSizes = append(sizes, kilobytes>>10), append(heapSizes, int(heapBytes)>>20)
	}
	t.Logf("stores' MiB %s: anonymous %v, Go's heap goal %v", stage, sizes, heapSizes)
}

// sendEvents returns the Event calls per second of a stock SDK.
func (c *testCluster) sendEvents(t *testing.T, function string, count int) float64 {
	config := c.ClientConfig()
	const senderCount = 256
	sdk := lambda.New(newGoLambdaClient(config.Endpoints[0], config.Token, 100).Options(), func(options *lambda.Options) {
		options.HTTPClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: senderCount}}
	})
	return runConcurrently(count, senderCount, func(index int) {
		_, err := sdk.Invoke(t.Context(), &lambda.InvokeInput{FunctionName: &function, InvocationType: types.InvocationTypeEvent, Payload: fmt.Append(nil, index)})
		assert.NoError(t, err)
	})
}

func TestLoadOfEnqueueing(t *testing.T) {
	cluster, ctx := startLoadCluster(t, localcluster.Options{Hosts: 4, Slots: 300}), t.Context()
	for _, function := range []string{"mail", "shop"} {
		cluster.deployPython(t, function, "def handler(event, context): return event")
	}
	require.NoError(t, cluster.client.SetPaused(ctx, "mail", true))
	for range 3 {
		t.Logf("%.0f invocations/s, %.0f queued events/s", runConcurrently(*loadEventCount, 800, func(int) {
			_, err := cluster.client.Invoke(ctx, client.Request{Function: "shop", Event: []byte("{}")})
			assert.NoError(t, err)
		}), runConcurrently(*loadEventCount, 800, func(int) {
			_, err := cluster.client.Enqueue(ctx, client.Request{Function: "mail", Event: []byte("{}"), IsQueued: true})
			assert.NoError(t, err)
		}))
	}
}

// sumStoreMetric returns the sum of one series over the stores.
func (c *testCluster) sumStoreMetric(t *testing.T, series string) (total float64) {
	for _, name := range c.NodeNames(api.RoleStore) {
		total += c.readNodeMetric(t, name, series)
	}
	return total
}

// latencySample is the synchronous requests of one condition. The phases end at the acceptance, the handler's entry and the answer.
type latencySample struct {
	totals, accepts, starts, answers []time.Duration
	restoreCount                     int
	// storeMetrics holds the increase of each of sampledSeries.
	storeMetrics [len(sampledSeries)]float64
	duration     time.Duration
}

var sampledSeries = [...]string{
	`burst_ledger_stage_seconds_count{stage="commit_other"}`, "burst_raft_sync_duration_seconds_count", "burst_raft_sync_duration_seconds_sum",
}

// measure adds the requests of measuredTime, which arrive at random times with a mean interval.
func (s *latencySample) measure(t *testing.T, cluster *testCluster, request client.Request, interval, measuredTime time.Duration) {
	const warmupTime = time.Second
	var requests sync.WaitGroup
	var mutex sync.Mutex
	addMetrics := func(sign float64) {
		for index, series := range sampledSeries {
			s.storeMetrics[index] += sign * cluster.sumStoreMetric(t, series)
		}
	}
	startTime, random := time.Now(), rand.New(rand.NewPCG(1, uint64(len(s.totals))))
	addMetrics(-1)
	for offset := time.Duration(0); offset < warmupTime+measuredTime; offset += time.Duration(random.ExpFloat64() * float64(interval)) {
		time.Sleep(time.Until(startTime.Add(offset)))
		isMeasured := offset >= warmupTime
		requests.Go(func() {
			sentAt := time.Now()
			result, err := cluster.client.Invoke(t.Context(), request)
			if total := time.Since(sentAt); assert.NoError(t, err) && isMeasured {
				mutex.Lock()
				defer mutex.Unlock()
				s.totals, s.accepts = append(s.totals, total), append(s.accepts, result.AcceptLatency)
				s.starts, s.answers = append(s.starts, result.StartLatency-result.AcceptLatency), append(s.answers, total-result.StartLatency)
				if result.Start == api.StartRestore {
					s.restoreCount++
				}
			}
		})
	}
	requests.Wait()
	addMetrics(1)
	s.duration += time.Since(startTime)
}

func (s *latencySample) String() string {
	format := func(durations []time.Duration) string {
		slices.Sort(durations)
		return fmt.Sprintf("%.1f/%.1f", durations[len(durations)/2].Seconds()*1e3, durations[len(durations)*99/100].Seconds()*1e3)
	}
	return fmt.Sprintf("%s ms (accept %s, start %s, answer %s), %d restores, %.0f events/s, %.0f syncs/s of %.2f ms",
		format(s.totals), format(s.accepts), format(s.starts), format(s.answers), s.restoreCount,
		s.storeMetrics[0]/s.duration.Seconds(), s.storeMetrics[1]/s.duration.Seconds(), 1e3*s.storeMetrics[2]/s.storeMetrics[1])
}

// It logs p50/p99 of a synchronous function while the queue of another is paused and while it drains, alternately.
func TestLoadBesideABacklog(t *testing.T) {
	cluster, ctx := startLoadCluster(t, localcluster.Options{Hosts: 2, Slots: 25}), t.Context()
	const source = "import time\ndef handler(event, context): time.sleep(%v)"
	cluster.deployPython(t, "shop", fmt.Sprintf(source, "event"))
	cluster.deployPython(t, "mail", fmt.Sprintf(source, 0))
	require.NoError(t, cluster.client.SetPaused(ctx, "mail", true))
	cluster.sendEvents(t, "mail", *loadEventCount)
	for _, mailTime := range []time.Duration{200 * time.Millisecond, 50 * time.Millisecond, 0} {
		for _, shopTime := range []time.Duration{0, 20 * time.Millisecond} {
			t.Run(fmt.Sprintf("mail=%v,shop=%v", mailTime, shopTime), func(t *testing.T) {
				cluster.deployPython(t, "mail", fmt.Sprintf(source, mailTime.Seconds()))
				request, interval := client.Request{Function: "shop", Event: fmt.Append(nil, shopTime.Seconds())}, 5*time.Millisecond+shopTime/4
				var alone, beside latencySample
				for range 2 {
					for _, sample := range []*latencySample{&beside, &alone} {
						require.NoError(t, cluster.client.SetPaused(ctx, "mail", sample == &alone))
						sample.measure(t, cluster, request, interval, 4*time.Second)
					}
				}
				t.Logf("alone: %v\nbeside: %v", &alone, &beside)
			})
		}
	}
}

func TestLoadOfQueuedEvents(t *testing.T) {
	cluster := startLoadCluster(t, localcluster.Options{Hosts: 2, Slots: 25})
	cluster.deployPython(t, "mail", "def handler(event, context): return event")
	cluster.deployPython(t, "shop", "def handler(event, context): return event")
	ctx, eventCount := t.Context(), *loadEventCount
	invokeShop := func(int) {
		_, err := cluster.client.Invoke(ctx, client.Request{Function: "shop", Event: []byte("{}")})
		assert.NoError(t, err)
	}
	measureFailover := func(stage string) {
		cluster.waitFullyReplicated(t)
		require.NoError(t, cluster.Kill(ctx, "store-0"))
		t.Logf("40 invocations from a store's kill %s: %.0f ms", stage, 40_000/runConcurrently(40, 10, invokeShop))
		require.NoError(t, cluster.Restart(ctx, "store-0"))
		cluster.waitFullyReplicated(t)
	}
	t.Logf("synchronous invocations: %.0f/s", runConcurrently(10_000, 40, invokeShop))
	measureFailover("without a backlog")
	cluster.logStoreMemory(t, "without a backlog")

	require.NoError(t, cluster.client.SetPaused(ctx, "mail", true))
	killAndRestart := func(node string) {
		assert.NoError(t, cluster.Kill(ctx, node))
		time.Sleep(time.Second)
		assert.NoError(t, cluster.Restart(ctx, node))
	}
	for quarter, victims := range [][]string{nil, {"store-1", "gateway-0"}, nil, {"gateway-0", "store-2"}} {
		var faults sync.WaitGroup
		faults.Go(func() {
			for _, node := range victims {
				time.Sleep(2 * time.Second)
				killAndRestart(node)
			}
		})
		rate := cluster.sendEvents(t, "mail", eventCount/4)
		faults.Wait()
		cluster.logStoreMemory(t, fmt.Sprintf("after quarter %d at %.0f events/s", quarter+1, rate))
	}
	measureFailover("with the backlog")

	startTime := time.Now()
	require.NoError(t, cluster.client.SetPaused(ctx, "mail", false))
	victims, queuedCounts := []string{"store-1", "host-0", "gateway-0", "store-2", "host-1", "gateway-1"}, []uint64{}
	for second, isDrained := 0, false; !isDrained; second++ {
		if second%10 == 5 && len(victims) > 0 {
			killAndRestart(victims[0])
			victims = victims[1:]
		}
		status, err := cluster.client.GetStatus(ctx)
		isDrained = err == nil && status.QueuedCount+status.UnfinishedCount == 0 && status.UnavailableShardCount == 0
		if queuedCounts = append(queuedCounts, status.QueuedCount/1000); second%30 == 29 || isDrained {
			t.Logf("thousands queued in each second: %v", queuedCounts)
			queuedCounts = nil
			cluster.logStoreMemory(t, "then")
		}
		time.Sleep(time.Second)
	}
	cluster.logStoreMemory(t, fmt.Sprintf("after the results, at %.0f/s", float64(eventCount)/time.Since(startTime).Seconds()))

	stateCounts := map[string]int{}
	for options := (client.ListOptions{Limit: api.MaxListLimit}); len(stateCounts) == 0 || options.Cursor != ""; {
		page, err := cluster.client.ListInvocations(ctx, "mail", options)
		require.NoError(t, err)
		for _, invocation := range page.Invocations {
			stateCounts[invocation.State]++
		}
		options.Cursor = page.NextCursor
	}
	require.Equal(t, map[string]int{api.StateSucceeded: eventCount / 4 * 4}, stateCounts)
}

func TestLoadOfWaitingBuyers(t *testing.T) {
	cluster := startLoadCluster(t, localcluster.Options{Hosts: 2, Slots: 25})
	for _, maxConcurrency := range []uint32{0, 40} {
		deployment := newPythonDeployment(t, fmt.Sprint("shop-", maxConcurrency), "import time\ndef handler(event, context): time.sleep(0.3)")
		deployment.QueueTimeoutMs, deployment.MaxConcurrency = 120_000, maxConcurrency
		cluster.deploy(t, deployment)
		type buyer struct{ arrival, start time.Time }
		buyers, acceptLatencies, opening := make([]buyer, 2000), make([]time.Duration, 2000), time.Now()
		rate := runConcurrently(len(buyers), len(buyers), func(index int) {
			time.Sleep(time.Until(opening.Add(time.Duration(index) * 3 * time.Millisecond)))
			arrival := time.Now()
			accepted, err := cluster.client.Enqueue(t.Context(), client.Request{Function: deployment.Function, Event: []byte("{}")})
			if acceptLatencies[index] = time.Since(arrival); assert.NoError(t, err) {
				result, err := cluster.client.Get(t.Context(), deployment.Function, accepted.ID, 2*time.Minute)
				if assert.NoError(t, err) && assert.True(t, result.Completed) && assert.Empty(t, result.FunctionError) {
					buyers[index] = buyer{arrival, arrival.Add(result.StartLatency)}
				}
			}
		})
		slices.SortFunc(buyers, func(a, b buyer) int { return a.start.Compare(b.start) })
		latestArrival, worstLead := opening, time.Duration(0)
		for _, served := range buyers {
			worstLead = max(worstLead, latestArrival.Sub(served.arrival))
			latestArrival = slices.MaxFunc([]time.Time{latestArrival, served.arrival}, time.Time.Compare)
		}
		t.Logf("cap %d: %.0f buyers/s, overtaken by one at most %v later; acceptance %s", maxConcurrency, rate, worstLead, formatPercentiles(acceptLatencies))
		assert.Less(t, worstLead, time.Second)
	}
}

// In a scaled cluster, each processor adds 20 restores a second of a function with 300 MB of state.
const holdTime, stepTime = 2 * time.Second, 4 * time.Second

var startInterval = time.Second / time.Duration(20*runtime.NumCPU())

func startScaledCluster(t *testing.T) *testCluster {
	return startLoadCluster(t, localcluster.Options{Hosts: max(3, runtime.NumCPU()*3/8), Slots: 150, LinkMbit: 1000})
}

func formatStateSource(multiplier int) string {
	return fmt.Sprintf(`
import random, time
state = [f"{index * %d:020}" for index in range(4000000)]
def handler(event, context):
    records = [random.choice(state) for _ in range(20)]
    time.sleep(%v)
    return records`, multiplier, holdTime.Seconds())
}

func TestLoadDuringARelease(t *testing.T) {
	cluster, perStep := startScaledCluster(t), int(stepTime/startInterval)
	var versions [2]string
	for label := range versions {
		deployment := newPythonDeployment(t, "shop", formatStateSource(label+1))
		deployment.NoPromote, deployment.NoReuse = label > 0, true
		versions[label] = cluster.deploy(t, deployment).Version
	}
	promote := func(percent float64) (api.Version, error) {
		return cluster.client.Promote(t.Context(), "shop", versions[1], percent)
	}
	steps := []struct {
		name          string
		change        func() (api.Version, error)
		expectedShare float64
	}{
		{"stable", func() (api.Version, error) { return promote(0) }, 0},
		{"canary", func() (api.Version, error) { return promote(5) }, 0.05},
		{"promoted", func() (api.Version, error) { return promote(100) }, 1},
		{"rolled back", func() (api.Version, error) { return cluster.client.Rollback(t.Context(), "shop", "") }, 0},
	}
	acknowledgedAt, opening := make([]time.Time, len(steps)), time.Now()
	sentAt, results := make([]time.Time, perStep*len(steps)), make([]*client.Invocation, perStep*len(steps))
	overheads := make([]time.Duration, len(results))
	runConcurrently(len(results), perStep, func(index int) {
		time.Sleep(time.Until(opening.Add(time.Duration(index) * startInterval)))
		if index%perStep == 0 {
			_, err := steps[index/perStep].change()
			acknowledgedAt[index/perStep] = time.Now()
			assert.NoError(t, err)
		}
		sentAt[index] = time.Now()
		results[index], _ = cluster.client.Submit(t.Context(), client.Request{Function: "shop", Event: []byte("{}")}, time.Minute) // Refusals are counted.
		overheads[index] = time.Since(sentAt[index]) - holdTime
	})
	for stepIndex, step := range steps {
		var latencies []time.Duration
		coveredCount, newCount := 0, 0
		for index := stepIndex * perStep; index < (stepIndex+1)*perStep; index++ {
			if result := results[index]; result != nil {
				latencies = append(latencies, result.StartLatency)
				if sentAt[index].After(acknowledgedAt[stepIndex]) && index%perStep < perStep*9/10 {
					coveredCount, newCount = coveredCount+1, newCount+slices.Index(versions[:], result.Version)
				}
			}
		}
		t.Logf("%s: %d of %d on the new version; start latency %s accepted; overhead %s", step.name, newCount, coveredCount,
			formatPercentiles(latencies), formatPercentiles(overheads[stepIndex*perStep:(stepIndex+1)*perStep]))
		assert.InDelta(t, step.expectedShare, float64(newCount)/float64(cmp.Or(coveredCount, 1)), step.expectedShare*(1-step.expectedShare)*0.8)
	}
}
