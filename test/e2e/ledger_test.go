package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// runInParallel calls run for each index below count, and requires every call to succeed.
func runInParallel(t *testing.T, count, parallelism int, run func(ctx context.Context, index int) error) {
	t.Helper()
	group, ctx := errgroup.WithContext(newContext(t))
	group.SetLimit(parallelism)
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	require.NoError(t, group.Wait())
}

func TestAcknowledgedEventsCompleteWhenANodeIsKilled(t *testing.T) {
	const eventCount = 1000
	c := startCluster(t, localcluster.Options{Hosts: 3, Slots: 16})
	c.deployPython(t, "delay", "import time\ndef handler(event, context):\n    time.sleep(event['sleep'])\n    return event['index']\n")
	config := c.ClientConfig()
	gateways := []*lambda.Client{newGoLambdaClient(config.Endpoints[0], config.Token, 1), newGoLambdaClient(config.Endpoints[1], config.Token, 1)}

	for _, role := range []string{api.RoleGateway, api.RoleHost, api.RoleStore} {
		c.waitFullyReplicated(t)
		failedNode := c.NodeNames(role)[0]
		runInParallel(t, eventCount, 16, func(ctx context.Context, index int) error {
			input := &lambda.InvokeInput{
				FunctionName: new("delay"), InvocationType: types.InvocationTypeEvent,
				DurableExecutionName: new(fmt.Sprint(role, index)), Payload: fmt.Appendf(nil, `{"index": %d, "sleep": 0.05}`, index),
			}
			for try := 0; ; try++ {
				if _, err := gateways[try%len(gateways)].Invoke(ctx, input); err == nil {
					break
				} else if ctx.Err() != nil {
					return err
				}
				time.Sleep(pollInterval)
			}
			if index == eventCount/2 {
				return c.Kill(ctx, failedNode)
			}
			return nil
		})
		applyFaults(t, failedNode, c.Restart)
		c.waitFullyReplicated(t)
		c.waitForStatus(t, func(status api.Status) bool {
			return status.QueuedCount+status.UnfinishedCount == 0 && status.UnavailableShardCount == 0
		})
		runInParallel(t, eventCount, 16, func(ctx context.Context, index int) error {
			invocation, err := c.client.Get(ctx, "delay", fmt.Sprint(role, index), 0)
			for errors.As(err, new(*client.RefusedError)) {
				invocation, err = c.client.Get(ctx, "delay", fmt.Sprint(role, index), 0)
			}
			if err == nil && string(invocation.Body) != fmt.Sprint(index) {
				return fmt.Errorf("event %d has the state %+v after %s was killed", index, invocation, failedNode)
			}
			return err
		})
	}

	_, err := c.client.Enqueue(newContext(t), client.Request{Function: "delay", Event: []byte(`{"index": 0, "sleep": 25}`)})
	require.NoError(t, err)
	c.waitForStatus(t, func(status api.Status) bool { return status.UnfinishedCount == 1 && status.OldestUnfinishedMs > 100 })
}

// newGatewayClients returns one client for each gateway, in the order of their names.
func (c *testCluster) newGatewayClients(t *testing.T) (clients []*client.Client) {
	config := c.ClientConfig()
	for _, endpoint := range config.Endpoints {
		gateway, err := client.New(client.Config{Endpoints: []string{endpoint}, Token: config.Token})
		require.NoError(t, err)
		t.Cleanup(gateway.Close)
		clients = append(clients, gateway)
	}
	return clients
}

func TestNoInvocationStartsOnOldCodeAfterADeploy(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	const source = "import time\ndef handler(event, context):\n    time.sleep(event)\n    return %d\n"
	c.deployPython(t, "versioned", fmt.Sprintf(source, 1))
	gateways, ctx := c.newGatewayClients(t), newContext(t)
	inProgress := client.Request{Function: "versioned", ID: "in-progress", Event: []byte("10")}
	_, err := c.client.Enqueue(ctx, inProgress)
	require.NoError(t, err)

	// The load keeps sandboxes of the old version warm, and checks each answer after the deploy.
	var isDeployed, isStopped atomic.Bool
	var load sync.WaitGroup
	answerCounts := make([]atomic.Int64, len(gateways))
	for index := range 4 * len(gateways) {
		load.Go(func() {
			for gatewayIndex := index % len(gateways); !isStopped.Load(); {
				isAfterDeploy := isDeployed.Load()
				invocation, err := gateways[gatewayIndex].Submit(ctx, client.Request{Function: "versioned", Event: []byte("0.01")}, time.Second)
				if err != nil {
					assert.ErrorAs(t, err, new(*client.RefusedError))
					time.Sleep(pollInterval)
				} else if isAfterDeploy && invocation.Completed {
					assert.Equal(t, "2", string(invocation.Body))
					answerCounts[gatewayIndex].Add(1)
				}
			}
		})
	}
	defer load.Wait()
	defer isStopped.Store(true)

	isolated := c.NodeNames(api.RoleGateway)[1]
	applyFaults(t, isolated, c.Isolate)
	_, err = gateways[0].Deploy(ctx, newPythonDeployment(t, "versioned", fmt.Sprintf(source, 2)))
	require.NoError(t, err)
	isDeployed.Store(true)
	_, err = gateways[1].Submit(ctx, client.Request{Function: "versioned", Event: []byte("0")}, time.Second)
	require.ErrorAs(t, err, new(*client.RefusedError))
	applyFaults(t, isolated, c.Heal)
	for index := range gateways {
		require.Eventually(t, func() bool { return answerCounts[index].Load() >= 50 }, waitTimeout, pollInterval)
	}
	require.Equal(t, "1", string(c.invoke(t, "versioned", inProgress.ID, string(inProgress.Event)).Body))
}

// holdSource runs for as long as the witness holds its request.
const holdSource = `
import os, urllib.request

def handler(event, context):
    urllib.request.urlopen(os.environ["WITNESS_URL"]).close()
`

func TestMaxConcurrencyHoldsWhileAStoreFails(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 3, Slots: 16})
	var mu sync.Mutex
	var runningCounts []int
	runningCount := 0
	addRuns := func(delta int) {
		mu.Lock()
		defer mu.Unlock()
		runningCount += delta
		runningCounts = append(runningCounts, runningCount)
	}
	witness := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		addRuns(1)
		time.Sleep(50 * time.Millisecond)
		addRuns(-1)
	}))
	t.Cleanup(witness.Close)

	for index, maxConcurrency := range []int{4, 1} {
		deployment := newPythonDeployment(t, "capped", holdSource)
		deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": witness.URL}, []string{witness.Listener.Addr().String()}
		deployment.MaxConcurrency = uint32(maxConcurrency)
		c.deploy(t, deployment)
		c.waitFullyReplicated(t)
		failedNode, invocationCount := c.NodeNames(api.RoleStore)[index], 40*maxConcurrency
		runInParallel(t, invocationCount, 4*maxConcurrency, func(ctx context.Context, index int) error {
			if index == invocationCount/2 {
				return c.Kill(ctx, failedNode)
			}
			_, err := c.client.Invoke(ctx, client.Request{Function: "capped", Event: []byte("{}")})
			return err
		})
		mu.Lock()
		assert.Len(t, runningCounts, 2*(invocationCount-1))
		assert.LessOrEqual(t, slices.Max(runningCounts), maxConcurrency)
		runningCounts = nil
		mu.Unlock()
		applyFaults(t, failedNode, c.Restart)
	}
}
