//go:build upgrade

package upgrade

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// `burst verify --upgrade` replaces the nodes under its own load and deploys, and checks the history.
// Meanwhile both command lines deploy every runtime, and the released snapshots keep answering.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	// The seed selects the order of the nodes.
	for name, test := range map[string]struct {
		combinesRoles bool
		seed          string
	}{"separate roles": {false, "1"}, "combined roles": {true, "2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, err := localcluster.Up(t.Context(), localcluster.Options{
				Directory: t.TempDir(), Binary: released.binary, Hosts: 3, Slots: 16, CombineRoles: test.combinesRoles,
			})
			require.NoError(t, err)
			c := adoptCluster(t, cluster)
			var deployments []deployment
			for _, example := range releasedExamples {
				deployments = append(deployments, c.deployExample(t, released, example, 1, "--no-reuse"))
			}

			var output []byte
			var verifyErr error
			verified := make(chan struct{})
			t.Cleanup(func() { <-verified }) // The end of the test's context kills the verifier.
			go func() {
				defer close(verified)
				output, verifyErr = current.execute(t.Context(), nil, append(strings.Fields(
					"verify --upgrade --faults 0 --duration 0 --clients 8 --rate 40 --state-mb 2 --deploy-interval 500ms --ignore-timing --json"),
					"--dir", c.Directory(), "--seed", test.seed)...)
			}()
			for round := 0; !isClosed(verified); round++ {
				index := round % len(releasedExamples)
				deployments[index] = c.deployExample(t, []build{current, released}[round%2], releasedExamples[index], uint64(round)+2, "--no-reuse")
				for _, d := range deployments {
					c.checkCurrent(t, d)
				}
			}
			require.NoError(t, verifyErr)

			summary := decodeJSON[history.Summary](t, output)
			t.Logf("%d invocations and %d deploys in %.0f s", summary.InvocationCount, summary.DeployCount, summary.DurationSeconds)
			require.Equal(t, len(c.ListNodes()), summary.FaultCount)
			require.Zero(t, summary.FailedDeployCount, "%s", output)
			description, err := c.Describe()
			require.NoError(t, err)
			for _, node := range description.Nodes {
				require.Equal(t, current.binary, node.Command[0])
			}
			status, err := c.client.GetStatus(newContext(t))
			require.NoError(t, err)
			require.EqualValues(t, clusterversion.Latest, status.ClusterVersion)
			require.NoError(t, c.DropCaches(t.Context()))
			for _, d := range deployments {
				c.checkCurrent(t, d)
			}
		})
	}
}

func TestStoreReturnsToTheReleaseUntilAllAreUpgraded(t *testing.T) {
	t.Parallel()
	c := released.startCluster(t, t.TempDir(), "--hosts", "2")
	d := c.deployExample(t, released, examples.SeatHold, 1)
	var results []savedResult
	for _, step := range []struct {
		store string
		build build
	}{
		{"store-0", current}, {"store-1", current}, {"store-0", released}, {"store-1", released},
		{"store-2", current}, {"store-1", current}, {"store-0", current}, {"store-2", current},
	} {
		require.NoError(t, c.Stop(t.Context(), step.store))
		require.NoError(t, c.RestartWithBinary(t.Context(), step.store, step.build.binary))
		require.Eventually(t, func() bool {
			status, err := c.client.GetStatus(t.Context())
			return err == nil && status.FullyReplicated
		}, waitTimeout, 50*time.Millisecond)
		for range 6 { // 24 invocations reach most shards.
			results = append(results, c.checkCurrent(t, d)...)
		}
		c.checkResults(t, results)
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
