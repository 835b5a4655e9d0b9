//go:build upgrade

package upgrade

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// acceptance is an invocation that the cluster has acknowledged, with or without its result.
type acceptance struct {
	deployment
	event workload.Event
	savedResult
}

// startLoad submits invocations until stop is called, and ignores those that are not acknowledged.
func (c *testCluster) startLoad(t *testing.T, deployments []deployment) (waitForMore func(), stop func() []acceptance) {
	const clientCount = 6
	var (
		mu        sync.Mutex
		accepted  []acceptance
		isStopped atomic.Bool
		clients   sync.WaitGroup
	)
	for index := range clientCount {
		clients.Go(func() {
			d := deployments[index%len(deployments)]
			for key := uint64(0); !isStopped.Load(); key++ {
				// Every fourth invocation is acknowledged before its result, and stays unfinished for a while.
				event, wait := workload.Event{Key: key}, time.Second
				if key%4 == 0 {
					event.HoldMs, wait = 300, 0
				}
				request := d.newRequest(rand.Text(), event, 0)
				if invocation, err := c.client.Submit(t.Context(), request, wait); err == nil {
					mu.Lock()
					accepted = append(accepted, acceptance{d, event, savedResult{request, invocation}})
					mu.Unlock()
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	countAccepted := func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(accepted)
	}
	waitForMore = func() {
		expectedCount := countAccepted() + 100
		require.Eventually(t, func() bool { return countAccepted() >= expectedCount }, waitTimeout, 10*time.Millisecond)
	}
	stop = func() []acceptance {
		isStopped.Store(true)
		clients.Wait()
		return accepted
	}
	t.Cleanup(func() { stop() })
	return waitForMore, stop
}

// checkAcceptances requires the right result of each, and the same bytes if the client had a result.
func (c *testCluster) checkAcceptances(t *testing.T, acceptances []acceptance) {
	for _, a := range acceptances {
		_, err := c.readInvocation(newContext(t), a.request)
		require.NoError(t, err, "read %s/%s", a.request.Function, a.request.ID)
		a.checkAnswer(t, a.request.ID, a.event, c.invoke(t, a.request))
		if a.invocation.Attempt > 0 {
			c.checkResults(t, []savedResult{a.savedResult})
		}
	}
}

func TestUpgradeByRestartUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"separate roles": nil, "combined roles": {"--combine-roles"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := lastRelease.startCluster(t, t.TempDir(), append(flags, "--hosts", "3", "--slots", "16")...)
			var deployments []deployment
			for _, example := range releasedExamples {
				deployments = append(deployments, c.deployExample(t, lastRelease, example, 1, "--no-reuse"))
			}
			waitForMore, stop := c.startLoad(t, deployments)
			waitForMore()
			lastRelease.run(t, nil, "cluster", "down", "--dir", c.Directory())
			c = current.startCluster(t, c.Directory())
			waitForMore()
			c.checkAcceptances(t, stop())

			require.NoError(t, c.DropCaches(t.Context()))
			for _, d := range deployments {
				c.checkCurrent(t, d)
			}
		})
	}
}

// An operator who upgrades one node at a time sees why that fails, and loses nothing by it.
func TestNodesOfDifferentReleasesRefuseEachOther(t *testing.T) {
	t.Parallel()
	c := lastRelease.startCluster(t, t.TempDir(), "--hosts", "2")
	d := c.deployExample(t, lastRelease, examples.SeatHold, 1)
	results := c.checkCurrent(t, d)
	for _, name := range []string{"host-0", "scheduler-0", "store-0"} {
		require.NoError(t, c.Stop(t.Context(), name))
		// A node opens its HTTP port only when its roles are set up, which may need the stores.
		go func() { _ = c.RestartWithBinary(t.Context(), name, current.binary) }()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			log, err := os.ReadFile(c.LogPath(name))
			require.NoError(t, err)
			require.Contains(t, string(log), transport.ErrProtocolMismatch.Error())
		}, waitTimeout, 50*time.Millisecond)
		results = append(results, c.checkCurrent(t, d)...)
	}
	require.NoError(t, c.Down())
	c = current.startCluster(t, c.Directory())
	c.checkResults(t, results)
	c.checkCurrent(t, d)
}

// Builds that speak one protocol still replace each other one node at a time. `burst verify --upgrade` does
// that under its own load and deploys, and checks the history.
func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	firstBinary := filepath.Join(t.TempDir(), "burst")
	mustRun(".", "cp", current.binary, firstBinary)
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: firstBinary, Hosts: 3, Slots: 16})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	summary := decodeJSON[history.Summary](t, current.run(t, nil, append(strings.Fields(
		"verify --upgrade --faults 0 --duration 0 --clients 8 --rate 40 --state-mb 2 --deploy-interval 500ms --ignore-timing --json --seed 1"),
		"--dir", c.Directory())...))
	require.Equal(t, len(c.ListNodes()), summary.FaultCount)
	require.Zero(t, summary.FailedDeployCount)
	description, err := c.Describe()
	require.NoError(t, err)
	for _, node := range description.Nodes {
		require.Equal(t, current.binary, node.Command[0])
	}
}
