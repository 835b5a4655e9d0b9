package e2e

import (
	"bufio"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const lightVerifyFlags = " --clients 2 --rate 10 --state-mb 1 --deploy-interval 0 --ignore-timing"

func (c *testCluster) newLocalCommand(t *testing.T, arguments string) *exec.Cmd {
	return c.newCommand(t, append(strings.Fields(arguments), "--dir", c.Directory())...)
}

func TestVerifyReportsACrashAfterTheLastFault(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2, CombineRoles: true})
	command := cluster.newLocalCommand(t, "verify --faults 0 --duration 8s"+lightVerifyFlags)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	var text strings.Builder
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if text.WriteString(lines.Text() + "\n"); strings.Contains(lines.Text(), "invocations so far") {
			require.NoError(t, cluster.Kill(t.Context(), "core-2"))
		}
	}
	require.Error(t, command.Wait(), text.String())
	require.Contains(t, text.String(), "core-2 exited by itself")
}

func TestVerifyRefusesARunThatWouldBlameACorrectCluster(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, CombineRoles: true, NodeFlags: []string{"--result-retention=10s"}})
	output, err := cluster.newLocalCommand(t, "verify --faults 1 --duration 30s"+lightVerifyFlags).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "with 2 hosts (has 1)")
	require.Contains(t, string(output), "--result-retention 10s")
}

func TestRepeatedColdBenchmarkCountsItsOwnOriginReads(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2, Slots: 16, CombineRoles: true})
	var ratios []float64
	for range 2 {
		command := cluster.newLocalCommand(t, "bench cold --seed 1 --starts 8 --duration 1s --hold 10ms --state-mb 2 --functions seat-hold --crash-at 0 --ignore-timing --json")
		actual := decodeJSON[report.Report](t, runCommand(t, command))
		require.Positive(t, actual.OriginRatio)
		ratios = append(ratios, actual.OriginRatio)
	}
	versions, err := cluster.client.ListFunctions(newContext(t))
	require.NoError(t, err)
	version, err := cluster.client.GetVersion(newContext(t), versions[0].Function, versions[0].Version)
	require.NoError(t, err)
	require.LessOrEqual(t, ratios[0]+ratios[1], float64(*version.OriginReadBytes)/float64(version.StoredBytes)+1e-9, "a read counts in one run")
}

// A gateway exports the status every 15 s.
func TestMetricsShowANodeThatIsCutOff(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, CombineRoles: true})
	require.NoError(t, cluster.Isolate(t.Context(), "core-2"))
	require.Eventually(t, func() bool {
		_, metrics := cluster.sendRequest(t, http.MethodGet, "/metrics", nil, "")
		return strings.Contains(metrics, `burst_cluster_unavailable_nodes{role="store"} 1`) && strings.Contains(metrics, "burst_cluster_replicated 0")
	}, 2*time.Minute, 200*time.Millisecond)
}

func TestKilledCoreKeepsItsRolesInTheStatus(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, CombineRoles: true})
	require.NoError(t, cluster.Kill(t.Context(), "core-1"))
	hasLeft := func(node api.Node) bool { return node.Name == "core-1" && !node.DownSince.IsZero() }
	cluster.waitForStatus(t, func(status api.Status) bool {
		index := slices.IndexFunc(status.Nodes, hasLeft)
		// Only a lease gives a node its URL.
		return index >= 0 && status.Nodes[index].URL == "" && len(status.Nodes[index].Roles) == 3
	})
}

func TestGatewayThatStartsWithoutAQuorumReportsUnknownMembers(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 1, Schedulers: 1})
	for _, name := range []string{"gateway-0", "store-1", "store-2"} {
		require.NoError(t, cluster.Kill(t.Context(), name))
	}
	require.NoError(t, cluster.Restart(t.Context(), "gateway-0"))
	status := cluster.waitForStatus(t, func(status api.Status) bool { return status.IsMembershipUnknown })
	require.True(t, hasFinding(status, "hosts are unknown"), status.Findings)
	require.False(t, hasFinding(status, "no scheduler is up"), status.Findings)
	require.Contains(t, status.Problems, api.MembershipUnknownProblem)
}
