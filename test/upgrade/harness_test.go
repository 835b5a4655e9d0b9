//go:build upgrade

// Package upgrade tests this checkout against the releases, which it builds from the git history.
package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const (
	// waitTimeout bounds every wait. It is long because no test here measures speed.
	waitTimeout = 2 * time.Minute
	stateMB     = 2
)

// build is one commit's executable and example packages, which are compiled at their first use.
type build struct {
	name string
	// getDirectory blocks until they are compiled.
	getDirectory func() string
}

const checkout = "../.."

var (
	firstRelease, secondRelease, thirdRelease, lastRelease = newBuild("5f5ce0b"), newBuild("2f3ee6b"), newBuild("21284de"), newBuild("315b97f")
	// firstOfVersion7 has the first queues, aliases and stored runtimes.
	firstOfVersion7 = newBuild("ebdd70f1")
	// lastOfVersion4 was deployed between two releases.
	lastOfVersion4 = newBuild("8b4118d")
	current        = newBuild("current")
	// previousVersion is the release whose latest cluster version is clusterversion.Oldest.
	previousVersion = firstOfVersion7
	// releasedExamples has one example for each runtime.
	releasedExamples = []examples.Example{examples.SeatHold, examples.SeatHoldNode, examples.Payment}
)

// newBuild takes a commit, or "current" for the working tree.
func newBuild(name string) *build {
	return &build{name, sync.OnceValue(func() string {
		directory, source := filepath.Join(os.TempDir(), name), checkout
		if name != "current" {
			source = directory + "-source"
			mustRun(checkout, "git", "archive", "--prefix", filepath.Base(source)+"/", "--output", source+".tar", name)
			mustRun(os.TempDir(), "tar", "-xf", source+".tar")
		}
		// With -trimpath, the build cache serves a source tree that is in a new directory in each run. Without DWARF, linking takes half the time.
		compile := []string{"go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-w", "-o"}
		mustRun(source, append(compile, filepath.Join(directory, "burst"), "./cmd/burst")...)
		mustRun(source, "cp", "-rT", "examples", filepath.Join(directory, "examples"))
		mustRun(source, append(compile, filepath.Join(directory, "examples", "payment", "bootstrap"), "./examples/payment")...)
		return directory
	})}
}

func (b *build) getBinary() string { return filepath.Join(b.getDirectory(), "burst") }

// runForReleases runs test in parallel for each release.
func runForReleases(t *testing.T, test func(*testing.T, *build), releases ...*build) {
	t.Parallel()
	for _, released := range releases {
		t.Run(released.name, func(t *testing.T) { test(t, released) })
	}
}

func mustRun(directory string, arguments ...string) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s: %v\n%s", command, err, output))
	}
}

// run returns the standard output of a burst command that must succeed.
func (b *build) run(t *testing.T, environment []string, arguments ...string) []byte {
	t.Helper()
	output, err := b.execute(t.Context(), environment, arguments...)
	require.NoError(t, err)
	return output
}

func (b *build) execute(ctx context.Context, environment []string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, b.getBinary(), arguments...)
	var stderr bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), environment...), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s\n%s", command, err, output, &stderr)
	}
	return output, err
}

// testCluster is a local cluster with a client of this checkout.
type testCluster struct {
	*localcluster.Cluster
	client *client.Client
	// environment points the command line at the cluster.
	environment []string
}

// startCluster runs `burst cluster up` on directory. The cluster stops when the test ends.
func (b *build) startCluster(t *testing.T, directory string, flags ...string) *testCluster {
	t.Helper()
	if b == current { // The cluster must hold only what the test or the release has stored.
		flags = append([]string{"--runtimes="}, flags...)
	}
	b.run(t, []string{"XDG_CACHE_HOME=" + t.TempDir()}, append([]string{"cluster", "up", "--detach", "--dir", directory}, flags...)...)
	cluster, err := localcluster.Open(directory)
	require.NoError(t, err)
	return adoptCluster(t, cluster)
}

// adoptCluster stops cluster when the test ends, and prints its logs after a failure.
func adoptCluster(t *testing.T, cluster *localcluster.Cluster) *testCluster {
	config := cluster.ClientConfig()
	gateways, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() {
		gateways.Close()
		assert.NoError(t, cluster.Down())
		// A rebuild from the other stores would hide that a store cannot read its data.
		for _, store := range cluster.NodeNames(api.RoleStore) {
			assert.NoDirExists(t, filepath.Join(cluster.DataDirectory(store), "raft.corrupt"))
		}
		if t.Failed() {
			t.Log(cluster.FormatLogTails())
		}
	})
	return &testCluster{cluster, gateways, []string{"BURST_ENDPOINT=" + strings.Join(config.Endpoints, ","), "BURST_TOKEN=" + config.Token}}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// deployment is a version of an example, with the seed of its state.
type deployment struct {
	api.Version
	seed uint64
}

// deployExample deploys with b's command line, so the bundle has b's language bootstrap.
func (c *testCluster) deployExample(t *testing.T, b *build, example examples.Example, seed uint64, flags ...string) deployment {
	t.Helper()
	d, err := c.tryDeploy(t, b, example.Name, example, seed, flags...)
	require.NoError(t, err)
	return d
}

func (c *testCluster) tryDeploy(t *testing.T, b *build, function string, example examples.Example, seed uint64, flags ...string) (deployment, error) {
	arguments := []string{
		"deploy", function, filepath.Join(b.getDirectory(), "examples", example.Name), "--json", "--runtime", example.Runtime, "--handler", example.Handler,
		"--timeout", "5m", "--env", "STATE_SEED=" + strconv.FormatUint(seed, 10), "--env", "STATE_MB=" + strconv.Itoa(stateMB),
	}
	output, err := b.execute(t.Context(), c.environment, append(arguments, flags...)...)
	if err != nil {
		return deployment{}, err
	}
	return deployment{decodeJSON[api.Version](t, output), seed}, nil
}

// invoke retries refusals until the request has a result.
func (c *testCluster) invoke(t *testing.T, request client.Request) *client.Invocation {
	t.Helper()
	invocation, err := c.client.Invoke(newContext(t), request)
	require.NoError(t, err, "invoke %s with ID %s", request.Function, request.ID)
	return invocation
}

func (d deployment) newRequest(id string, event workload.Event, eventBytes int) client.Request {
	return client.Request{Function: d.Function, ID: id, Event: workload.EncodeEvent(event, eventBytes)}
}

// checkAnswer requires that invocation is the answer of d to event.
func (d deployment) checkAnswer(t *testing.T, id string, event workload.Event, invocation *client.Invocation) {
	t.Helper()
	require.Empty(t, invocation.FunctionError, "%s on %s: %s", d.Function, invocation.Host, invocation.Body)
	require.Equal(t, d.Version.Version, invocation.Version)
	require.NoError(t, workload.NewOracle(d.seed, stateMB).Check(id, event, decodeJSON[workload.Answer](t, invocation.Body)))
}

func decodeJSON[T any](t *testing.T, content []byte) (document T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(content, &document), "%s", content)
	return document
}
