//go:build upgrade

package upgrade

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// verifyUpgrade runs `burst verify` with upgradeFlag, which replaces the nodes under its own load, witness and deploys,
// and checks the history. Meanwhile the cluster's own command line, and after the upgrade older ones too, deploy every runtime,
// and the earlier snapshots keep answering.
// Only a deploy that meets a restart of the whole cluster may fail.
func (c *testCluster) verifyUpgrade(t *testing.T, first *build, upgradeFlag, seed string, expectedFaultCount int) {
	var deployments []deployment
	for _, example := range releasedExamples {
		deployments = append(deployments, c.deployExample(t, first, example, 1, "--no-reuse"))
	}
	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	verified, finish := context.WithCancelCause(context.Background())
	t.Cleanup(func() { <-verified.Done() }) // The end of the test's context kills the verifier.
	go func() {
		_, err := current.execute(t.Context(), nil, append(strings.Fields(
			"verify --faults 0 --duration 0 --clients 8 --rate 40 --state-mb 2 --deploy-interval 500ms --ignore-timing"),
			upgradeFlag, "--dir", c.Directory(), "--seed", seed, "--history", historyPath)...)
		finish(err)
	}()
	var failures []history.Deploy
	startTime, failedRound := time.Now(), -1
	for round := 0; verified.Err() == nil || round == failedRound; {
		index, callTime := round%len(releasedExamples), time.Since(startTime)
		commandLine := []*build{current, thirdRelease, current, lastRelease}[round%4]
		if !c.isUpgraded(t) && first != previousVersion && first != firstOfVersion7 {
			commandLine = first
		}
		d, err := c.tryDeploy(t, commandLine, releasedExamples[index].Name, releasedExamples[index], uint64(round)+2, "--no-reuse")
		if err != nil { // It may have taken effect, so the same function is deployed again.
			failures = append(failures, history.Deploy{Call: callTime, Return: time.Since(startTime), Error: err.Error()})
			require.NoError(t, verified.Err(), "a deploy failed after the upgrade: %v; verifier: %v", err, context.Cause(verified))
			failedRound = round
			continue
		}
		deployments[index] = d
		for _, d := range deployments {
			c.checkCurrent(t, d)
		}
		round++
	}
	require.ErrorIs(t, context.Cause(verified), context.Canceled)

	lines, err := os.ReadFile(historyPath)
	require.NoError(t, err)
	header, _, _ := bytes.Cut(lines, []byte("\n"))
	record := decodeJSON[history.History](t, header)
	require.True(t, record.HasWitness)
	require.Len(t, record.Faults, expectedFaultCount)
	requireOutage := func(deploy history.Deploy, offset time.Duration) {
		fault := record.Faults[0]
		require.True(t, fault.Role == history.RoleAll && deploy.Call+offset <= fault.Recovered && fault.Began <= deploy.Return+offset, deploy.Error)
	}
	for _, deploy := range failures {
		requireOutage(deploy, startTime.Sub(record.BeganAt))
	}
	for _, deploy := range record.Deploys {
		if deploy.Version == "" {
			requireOutage(deploy, 0)
		}
	}
	require.True(t, c.isUpgraded(t))
	require.NoError(t, c.DropCaches(t.Context()))
	for _, d := range deployments {
		c.checkCurrent(t, d)
	}
}

func (c *testCluster) isUpgraded(t *testing.T) bool {
	description, err := c.Describe()
	require.NoError(t, err)
	return !slices.ContainsFunc(description.Nodes, func(node localcluster.Node) bool { return node.Command[0] != current.getBinary() })
}

// keepUnfinished has invocations of d running at all times, until check is called. That requires the answer of each that
// was acknowledged, and that a restart has interrupted one.
func (c *testCluster) keepUnfinished(t *testing.T, d deployment) (check func()) {
	event := workload.Event{HoldMs: 3000}
	ctx, stop := context.WithCancel(t.Context())
	accepted := make(chan []client.Request, 1)
	go func() {
		var requests []client.Request
		for clock.Sleep(ctx, time.Second) {
			request := d.newRequest(rand.Text(), event, 0)
			if _, err := c.client.Enqueue(ctx, request); err == nil {
				requests = append(requests, request)
			}
		}
		accepted <- requests
	}()
	return func() {
		stop()
		wasInterrupted := false
		for _, request := range <-accepted {
			_, err := c.readInvocation(newContext(t), request)
			require.NoError(t, err, "read %s/%s", request.Function, request.ID)
			invocation := c.invoke(t, request)
			d.checkAnswer(t, request.ID, event, invocation)
			wasInterrupted = wasInterrupted || invocation.Attempt > 1
		}
		require.True(t, wasInterrupted, "no invocation of %s was running at the restart", d.Function)
	}
}

func TestUpgradeByRestartUnderLoadLosesNothing(t *testing.T) {
	runForReleases(t, checkUpgradeByRestart, secondRelease, thirdRelease, lastRelease)
}

func checkUpgradeByRestart(t *testing.T, released *build) {
	t.Parallel()
	for name, combinesRoles := range map[string]bool{"separate roles": false, "combined roles": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, err := localcluster.Up(t.Context(), localcluster.Options{
				Directory: t.TempDir(), Binary: released.getBinary(), Hosts: 3, Slots: 16, CombineRoles: combinesRoles,
			})
			require.NoError(t, err)
			c := adoptCluster(t, cluster)
			var checks []func()
			for _, example := range releasedExamples {
				d, err := c.tryDeploy(t, released, "held-"+example.Name, example, 1, "--no-reuse")
				require.NoError(t, err)
				checks = append(checks, c.keepUnfinished(t, d))
			}
			c.verifyUpgrade(t, released, "--upgrade-by-restart", "1", 2)
			for _, check := range checks {
				check()
			}
		})
	}
}

// An operator who upgrades one node at a time sees why that fails, and loses nothing by it.
func TestNodesOfDifferentReleasesRefuseEachOther(t *testing.T) {
	runForReleases(t, checkNodesRefuseEachOther, secondRelease, thirdRelease, lastRelease)
}

func checkNodesRefuseEachOther(t *testing.T, released *build) {
	t.Parallel()
	c := released.startCluster(t, t.TempDir(), "--hosts", "2")
	d := c.deployExample(t, released, examples.SeatHold, 1)
	results := c.checkCurrent(t, d)
	for _, name := range []string{"host-0", "scheduler-0", "store-0"} {
		require.NoError(t, c.Stop(t.Context(), name))
		// A node opens its HTTP port only when its roles are set up, which may need the stores.
		go func() { _ = c.RestartWithBinary(t.Context(), name, current.getBinary()) }()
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
