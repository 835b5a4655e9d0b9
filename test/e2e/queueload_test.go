package e2e

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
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

func (c *testCluster) logStoreMemory(t *testing.T, stage string) {
	var sizes []int
	for _, name := range c.NodeNames(api.RoleStore) {
		node, err := c.GetNode(name)
		require.NoError(t, err)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		require.NoError(t, err)
		kilobytes, err := strconv.Atoi(string(regexp.MustCompile(`RssAnon:\s+(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		sizes = append(sizes, kilobytes>>10)
	}
	t.Logf("stores' anonymous memory %s: %v MiB", stage, sizes)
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
	measureShop := func(stage string) {
		var durations []time.Duration
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			startTime := time.Now()
			invokeShop(0)
			durations = append(durations, time.Since(startTime))
		}
		t.Logf("synchronous function %s: %s", stage, formatPercentiles(durations))
	}
	measureFailover := func(stage string) {
		cluster.waitFullyReplicated(t)
		require.NoError(t, cluster.Kill(ctx, "store-0"))
		t.Logf("40 invocations from a store's kill %s: %.0f ms", stage, 40_000/runConcurrently(40, 10, invokeShop))
		require.NoError(t, cluster.Restart(ctx, "store-0"))
		cluster.waitFullyReplicated(t)
	}
	t.Logf("synchronous invocations: %.0f/s", runConcurrently(10_000, 40, invokeShop))
	measureShop("alone")
	measureFailover("without a backlog")
	cluster.logStoreMemory(t, "without a backlog")

	require.NoError(t, cluster.client.SetPaused(ctx, "mail", true))
	config := cluster.ClientConfig()
	sdk := newGoLambdaClient(config.Endpoints[0], config.Token, 100)
	for quarter := range 4 {
		rate := runConcurrently(eventCount/4, 64, func(index int) {
			_, err := sdk.Invoke(ctx, &lambda.InvokeInput{FunctionName: new("mail"), InvocationType: types.InvocationTypeEvent, Payload: fmt.Appendf(nil, "[%d, %d]", quarter, index)})
			assert.NoError(t, err)
		})
		cluster.logStoreMemory(t, fmt.Sprintf("after quarter %d at %.0f events/s", quarter+1, rate))
	}
	measureFailover("with the backlog")

	startTime := time.Now()
	require.NoError(t, cluster.client.SetPaused(ctx, "mail", false))
	time.Sleep(2 * time.Second)
	measureShop("from two seconds after the backlog's start")
	before, _ := cluster.client.GetStatus(ctx)
	measureShop("beside the backlog")
	after, _ := cluster.client.GetStatus(ctx)
	t.Logf("meanwhile %d events/s", (before.QueuedCount-after.QueuedCount)/10)
	for _, node := range []string{"store-1", "host-0", "gateway-0"} {
		require.NoError(t, cluster.Kill(ctx, node))
		time.Sleep(time.Second)
		require.NoError(t, cluster.Restart(ctx, node))
		status, err := cluster.client.GetStatus(ctx)
		t.Logf("restarted %s with %d queued, error %v", node, status.QueuedCount, err)
	}
	for status, err := (api.Status{}), context.Canceled; err != nil || status.QueuedCount+status.UnfinishedCount > 0 || status.UnavailableShardCount > 0; time.Sleep(time.Second) {
		status, err = cluster.client.GetStatus(ctx)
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

func TestLoadDuringARelease(t *testing.T) {
	cluster := startLoadCluster(t, localcluster.Options{Hosts: 3, Slots: 30})
	var versions [2]string
	for label := range versions {
		deployment := newPythonDeployment(t, "shop", fmt.Sprintf("import time\nstate = [str(index * %d) for index in range(1000000)]\ndef handler(event, context): time.sleep(0.2)", label+1))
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
	const perStep, interval = 500, 12 * time.Millisecond
	acknowledgedAt, opening := make([]time.Time, len(steps)), time.Now()
	sentAt, results := make([]time.Time, perStep*len(steps)), make([]*client.Invocation, perStep*len(steps))
	runConcurrently(len(results), 200, func(index int) {
		time.Sleep(time.Until(opening.Add(time.Duration(index) * interval)))
		if index%perStep == 0 {
			_, err := steps[index/perStep].change()
			acknowledgedAt[index/perStep] = time.Now()
			assert.NoError(t, err)
		}
		sentAt[index] = time.Now()
		results[index], _ = cluster.client.Submit(t.Context(), client.Request{Function: "shop", Event: []byte("{}")}, time.Minute) // Refusals are counted.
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
		t.Logf("%s: %d of %d on the new version; start latency %s accepted", step.name, newCount, coveredCount, formatPercentiles(latencies))
		assert.InDelta(t, step.expectedShare, float64(newCount)/float64(cmp.Or(coveredCount, 1)), step.expectedShare*(1-step.expectedShare)*0.8)
	}
}
