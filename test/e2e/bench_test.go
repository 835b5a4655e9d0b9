package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// runOnTemporaryCluster runs a command that starts its own cluster, outside the checkout, and
// requires that it leaves no file behind. An exit status of 0 means that no promise was violated.
func runOnTemporaryCluster(t *testing.T, arguments string) string {
	t.Helper()
	reserveCluster(t, 0)
	command := exec.CommandContext(t.Context(), binaryPath, strings.Fields(arguments)...)
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+command.Dir, "BURST_ENDPOINT=")
	output := runCommand(t, command)
	remainingFiles, err := os.ReadDir(command.Dir)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
	return output
}

func TestDemoSurvivesHostCrash(t *testing.T) {
	actual := decodeJSON[report.Report](t, runOnTemporaryCluster(t, "demo --state-mb 16 --json"))
	require.NotNil(t, actual.Crash)
	require.Positive(t, actual.Usage.SentBytes)
	require.Positive(t, actual.OriginRatio)
}

func TestBroadcastDeliversWorkingSet(t *testing.T) {
	actual := decodeJSON[report.Report](t, runOnTemporaryCluster(t,
		"bench broadcast --hosts 4 --working-set-mb 3 --state-mb 16 --hold 2s --ignore-timing --json"))
	require.Positive(t, actual.DeliveryMs)
	require.Greater(t, actual.Usage.SentBytes, 3e6*float64(actual.All.HostCount))
}

// TestOverloadKeepsMemoryBounded offers ten times the capacity, in 1 MB events, for 60 s.
func TestOverloadKeepsMemoryBounded(t *testing.T) {
	actual := decodeJSON[report.Report](t, runOnTemporaryCluster(t,
		"bench overload --hosts 2 --slots 6 --state-mb 4 --seed 1 --ignore-timing --json"))
	main := actual.Traffic[report.ClassMain]
	require.Greater(t, main.RefusedCount, main.OfferedCount*8/10)
	require.Positive(t, main.FirstStatusCounts[http.StatusTooManyRequests])
	offeredBytes := float64(main.OfferedCount * actual.Settings.EventBytes)
	for _, role := range []string{api.RoleGateway, api.RoleStore} {
		require.Less(t, actual.Usage.PeakResidentBytes[role], offeredBytes/2, "resident memory of a %s", role)
	}
	for _, class := range []report.Class{report.ClassBystander, report.ClassRecovery} {
		traffic := actual.Traffic[class]
		require.GreaterOrEqual(t, traffic.CorrectCount, traffic.OfferedCount*9/10, "%s traffic: %+v", class, traffic)
	}
}

func TestOrdinaryProfilesKeepThePromises(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, arguments string) report.Report {
		return decodeJSON[report.Report](t, runOnTemporaryCluster(t, "bench "+arguments+" --hosts 3 --seed 1 --state-mb 2 --lead-in 1s --ignore-timing --json"))
	}
	t.Run("compute", func(t *testing.T) {
		actual := run(t, "compute --starts 10 --duration 2s --spin 50ms --host-cores 1,2")
		require.Equal(t, 10, actual.Traffic[report.ClassMain].CorrectCount)
		require.Positive(t, actual.Traffic[report.ClassBystander].CorrectCount)
	})
	t.Run("redeploy", func(t *testing.T) {
		require.Equal(t, 2, run(t, "redeploy --starts 50 --duration 5s --deploys 2").DeployTime.Count)
	})
}

func TestOnsaleMergesPartsFromRemoteGenerators(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 3, Slots: 50})
	directory := t.TempDir()
	newCommand := func(format string, values ...any) *exec.Cmd {
		const profile = "bench onsale --seed 1 --starts 60 --duration 4s --running 4 --state-mb 4 --versions 8 --large-versions 1 --tail-rate 4 --deploy-at 0.1 "
		command := cluster.newCommand(t, strings.Fields(profile+fmt.Sprintf(format, values...))...)
		command.Dir = directory
		return command
	}
	runCommand(t, newCommand("--deploy-only --part 2/2"))
	runCommand(t, newCommand("--deploy-only"))

	startAt := time.Now().Add(25 * time.Second).Unix()
	secondPart := newCommand("--part 2/2 --start-at %d --record 2.rec", startAt)
	secondPart.Stderr = t.Output()
	require.NoError(t, secondPart.Start())
	firstPart := newCommand("--part 1/2 --start-at %d --record 1.rec", startAt)
	firstPart.Args = append(firstPart.Args, "--kill-command", fmt.Sprintf(`%q cluster kill --dir %q "$BURST_NODE"`, binaryPath, cluster.Directory()))
	runCommand(t, firstPart)
	require.NoError(t, secondPart.Wait())

	actual := decodeJSON[report.Report](t, runCommand(t, cluster.newCommand(t, "bench", "merge", "--json", "--ignore-timing",
		filepath.Join(directory, "1.rec"), filepath.Join(directory, "2.rec"))))
	require.Equal(t, 60, actual.Traffic[report.ClassMain].OfferedCount)
	require.Positive(t, actual.Traffic[report.ClassTail].CorrectCount)
	require.NotNil(t, actual.Deploy)
	require.NotNil(t, actual.Crash)
}

// TestPromisesHoldUnderEveryFault injects each kind of fault once.
func TestPromisesHoldUnderEveryFault(t *testing.T) {
	actual := decodeJSON[history.Summary](t, runOnTemporaryCluster(t,
		"verify --fault-kinds *:kill,*:pause,*:isolate,*:wipe,*:corrupt,*:rollback --seed 1 --hosts 3 --clients 8 --rate 40 --state-mb 4 --deploy-interval 10s --ignore-timing --json"))
	require.Equal(t, 19, actual.FaultCount)
}

func TestEveryExampleGivesItsOracleAnswer(t *testing.T) {
	var names []string
	for _, example := range examples.All {
		names = append(names, example.Name)
	}
	actual := decodeJSON[report.Report](t, runOnTemporaryCluster(t,
		"bench burst --hosts 2 --seed 1 --starts 100 --duration 4s --hold 10ms --running 0 --lead-in 0s --crash-at 0 --state-mb 2 --ignore-timing --json --functions "+
			strings.Join(names, ",")))
	for _, name := range names {
		require.Positive(t, actual.Examples[name].CorrectCount, name)
	}
	require.Positive(t, actual.Probe.Count)
}
