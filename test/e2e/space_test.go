package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// mountSmallDisk returns a path into a tmpfs of byteCount. It is mounted in the namespaces of a child
// process, so it needs no privilege and ends with the test.
func mountSmallDisk(t *testing.T, byteCount int) string {
	directory := t.TempDir()
	holder := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c",
		`mount -t tmpfs -o size="$1" tmpfs "$0" && echo && exec cat`, directory, fmt.Sprint(byteCount))
	holder.Stderr = t.Output()
	stdin, err := holder.StdinPipe()
	require.NoError(t, err)
	stdout, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(stdin.Close(), holder.Wait())) })
	_, err = bufio.NewReader(stdout).ReadByte()
	require.NoError(t, err)
	return fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, directory)
}

// fillResultSpace submits event until a refusal names shortage. It returns the accepted IDs.
// It repeats an ID after any other refusal, because one that got 503 may have been accepted, and then takes space too.
func (c *testCluster) fillResultSpace(t *testing.T, event, shortage string) (ids []string) {
	for ctx := newContext(t); ; {
		id := fmt.Sprint("fill-", len(ids))
		_, err := c.client.Submit(ctx, client.Request{Function: "padding", ID: id, Event: []byte(event)}, 0)
		refused, isRefused := errors.AsType[*client.RefusedError](err)
		if !isRefused {
			require.NoError(t, err)
			ids = append(ids, id)
		} else if strings.Contains(refused.Detail, shortage) {
			require.Equal(t, http.StatusTooManyRequests, refused.Status)
			return ids
		}
		time.Sleep(pollInterval / 2)
	}
}

func hasProblem(text string) func(api.Status) bool {
	return func(status api.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	}
}

// smallDiskCluster has the function "padding", and one store on a disk of smallDiskBytes.
type smallDiskCluster struct {
	*testCluster
	freeBytes, minFreeBytes, maxResultBytes atomic.Int64
}

const (
	smallDiskBytes = 768 << 20
	smallDiskStore = "store-1"
)

func (c *testCluster) moveToSmallDisk(t *testing.T, store string) (disk string) {
	disk, directory := mountSmallDisk(t, smallDiskBytes), c.DataDirectory(store)
	require.NoError(t, c.Kill(t.Context(), store))
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Symlink(disk, directory)))
	require.NoError(t, c.Restart(newContext(t), store))
	c.waitFullyReplicated(t)
	return disk
}

// countResultBytes returns the size of a store's tables and payloads, which its log files do not count toward.
func (c *testCluster) countResultBytes(store string) int64 {
	return c.countFileBytes(store, "*.sst", os.FileInfo.Size) + c.countFileBytes(store, "payloads/*/*", os.FileInfo.Size)
}

// countLogBytes returns the space of a store's log files, which Pebble allocates ahead and keeps for reuse.
func (c *testCluster) countLogBytes(store string) int64 {
	return c.countFileBytes(store, "*.log", func(info os.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 })
}

func (c *testCluster) countFileBytes(store, pattern string, getSize func(os.FileInfo) int64) (byteCount int64) {
	paths, _ := filepath.Glob(filepath.Join(c.DataDirectory(store), "raft", pattern)) // The pattern is valid.
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			byteCount += getSize(info)
		}
	}
	return byteCount
}

// startSmallDiskCluster fails the test if the disk is ever full.
func startSmallDiskCluster(t *testing.T, retention string) *smallDiskCluster {
	c := &smallDiskCluster{testCluster: startCluster(t, localcluster.Options{Hosts: 2, NodeFlags: []string{"--result-retention", retention}})}
	disk := c.moveToSmallDisk(t, smallDiskStore)
	c.deployPython(t, "padding", paddingSource)

	c.minFreeBytes.Store(smallDiskBytes)
	go func() {
		for stat := new(unix.Statfs_t); t.Context().Err() == nil && unix.Statfs(disk, stat) == nil; time.Sleep(pollInterval / 10) {
			c.freeBytes.Store(int64(stat.Bavail) * stat.Frsize)
			c.minFreeBytes.Store(min(c.minFreeBytes.Load(), c.freeBytes.Load()))
			c.maxResultBytes.Store(max(c.maxResultBytes.Load(), c.countResultBytes(smallDiskStore)))
		}
	}()
	t.Cleanup(func() {
		t.Logf("the disk had at least %d MB free, and has %d MB", c.minFreeBytes.Load()/1e6, c.freeBytes.Load()/1e6)
		assert.Greater(t, c.minFreeBytes.Load(), int64(1<<20), "the disk was full")
	})
	return c
}

func (c *testCluster) requireResultSizes(t *testing.T, ids []string, expectedBytes int) {
	runInParallel(t, len(ids), len(ids), func(ctx context.Context, index int) error {
		for {
			invocation, err := c.client.Get(ctx, "padding", ids[index], time.Minute)
			if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused || err == nil && !invocation.Completed {
				continue
			}
			if err == nil && len(invocation.Body) != expectedBytes {
				return fmt.Errorf("%s has a result of %d bytes: %.200s", ids[index], len(invocation.Body), invocation.Body)
			}
			return err
		}
	})
}

func TestTwoSmallDisksRefuseNewWorkUntilResultsExpire(t *testing.T) {
	const event, resultBytes = `{"bytes": 3000000, "sleep": 1}`, 3_000_002
	c := startSmallDiskCluster(t, "40s")
	c.moveToSmallDisk(t, "store-2")
	var initial unix.Statfs_t
	require.NoError(t, unix.Statfs(c.DataDirectory(smallDiskStore), &initial))
	initialBytes := int64(initial.Bavail)*initial.Frsize + c.countLogBytes(smallDiskStore)
	ids := c.fillResultSpace(t, event, "the disk of store store-")
	c.requireResultSizes(t, ids[len(ids)/2:], resultBytes)

	// With no new invocation, only expiry writes to the disk. Slow hosts let more be accepted than fit, so the bound is on what remains:
	// the log of each of the 12 shards keeps its first entry, and Pebble keeps up to five log files of 36 MiB.
	const remainingBytes, maxLogBytes = (12 + 2) * resultBytes, 5 * 36 << 20
	maxUsedBytes := int64(min(remainingBytes+2*resultBytes, len(ids)*resultBytes/2))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		logBytes := c.countLogBytes(smallDiskStore)
		assert.Less(t, c.countResultBytes(smallDiskStore), int64(remainingBytes))
		assert.Less(t, initialBytes-logBytes-c.freeBytes.Load(), maxUsedBytes)
		assert.LessOrEqual(t, logBytes, int64(maxLogBytes))
	}, waitTimeout, pollInterval)
	require.Greater(t, c.maxResultBytes.Load(), int64(2*remainingBytes))
	c.invoke(t, "padding", "", event)
}

func TestOneSmallDiskFallsBehindAndCatchesUpAfterExpiry(t *testing.T) {
	const event, resultBytes = `{"bytes": 3000000}`, 3_000_002
	c := startSmallDiskCluster(t, "20s")
	isBehind := hasProblem("the disk of store " + smallDiskStore + " has ")
	for ctx := newContext(t); ; {
		runInParallel(t, 16, 4, func(ctx context.Context, _ int) error {
			invocation, err := c.client.Invoke(ctx, client.Request{Function: "padding", Event: []byte(event)})
			if err == nil && len(invocation.Body) != resultBytes {
				return fmt.Errorf("%s has a result of %d bytes", invocation.ID, len(invocation.Body))
			}
			return err
		})
		status, err := c.client.GetStatus(ctx)
		require.NoError(t, ctx.Err())
		require.False(t, hasProblem("no room for new results")(status), "status: %+v", status)
		if err == nil && isBehind(status) {
			break
		}
	}
	c.invoke(t, "padding", "", event)
	c.waitForStatus(t, func(status api.Status) bool { return status.FullyReplicated && !isBehind(status) })
}

func TestResultQuotaRefusesOnlyNewIDs(t *testing.T) {
	const event, shortage = `{"bytes": 1000000}`, "--result-quota of 8.0 MiB"
	c := startCluster(t, localcluster.Options{Hosts: 2, NodeFlags: []string{"--result-quota", "8MiB"}})
	c.deployPython(t, "padding", paddingSource)
	require.Zero(t, c.sumSeries(t, api.RoleStore, "burst_ledger_space_shortage"))
	ids := c.fillResultSpace(t, event, shortage)
	require.GreaterOrEqual(t, len(ids), 8)
	for _, id := range ids {
		require.Len(t, c.invoke(t, "padding", id, event).Body, 1_000_002)
	}
	c.waitForStatus(t, func(status api.Status) bool { return status.FullyReplicated && hasProblem(shortage)(status) })
	for index := range 30 {
		response, body := c.sendRequest(t, http.MethodPost, "/v1/functions/padding/invocations", nil, `{"bytes": 4}`)
		require.Equal(t, http.StatusTooManyRequests, response.StatusCode, "request %d: %s", index, body)
	}
	require.Positive(t, c.sumSeries(t, api.RoleStore, "burst_ledger_space_shortage"))
	require.Eventually(t, func() bool { // A shard that is changing its leader does not answer.
		readiness, err := c.client.GetReadiness(newContext(t), "padding", 1)
		return err == nil && !readiness.Ready && strings.Contains(strings.Join(readiness.Missing, "\n"), shortage)
	}, time.Minute, 50*time.Millisecond)
}

func TestHostDrainsDespiteProblemsOfTheStores(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, NodeFlags: []string{"--result-quota", "8MiB"}})
	c.deployPython(t, "padding", paddingSource)
	c.fillResultSpace(t, `{"bytes": 1000000}`, "--result-quota")
	require.NoError(t, c.Kill(t.Context(), "store-2"))
	c.waitForStatus(t, hasProblem("store-2"))
	runCommand(t, c.newCommand(t, "drain", "host-0", "--timeout", "30s"))
}
