package e2e

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// paddingSource returns a JSON string of event["bytes"] random characters.
const paddingSource = `
import base64, os, time

def handler(event, context):
    time.sleep(event.get("sleep", 0))
    return base64.b64encode(os.urandom(event["bytes"] * 3 // 4)).decode()
`

const (
	largeResultID    = "large"
	largeResultEvent = `{"bytes": 6000000}`
)

// invokeAPI is one of the gateway's invocation APIs over one version of HTTP.
type invokeAPI struct {
	cluster        *testCluster
	client         *http.Client
	path, idHeader string
}

// listInvokeAPIs returns each API of function over each version of HTTP.
func (c *testCluster) listInvokeAPIs(t *testing.T, function string) (apis []invokeAPI) {
	for _, isHTTP2 := range []bool{false, true} {
		// A small window keeps an unread response out of this process.
		transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		t.Cleanup(transport.CloseIdleConnections)
		httpClient := &http.Client{Transport: transport}
		apis = append(apis,
			invokeAPI{c, httpClient, "/v1/functions/" + function + "/invocations?wait=60s", api.HeaderIdempotencyKey},
			invokeAPI{c, httpClient, "/2015-03-31/functions/" + function + "/invocations", "Aws-Sdk-Invocation-Id"})
	}
	return apis
}

func (a invokeAPI) post(ctx context.Context, id string, body io.Reader, length int) (*http.Response, error) {
	config := a.cluster.ClientConfig()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, config.Endpoints[0]+a.path, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength = int64(length)
	request.Header.Set("Authorization", "Bearer "+config.Token)
	request.Header.Set(a.idHeader, id)
	return a.client.Do(request)
}

// openResult repeats a request until it gets a 200, whose body is unread.
func (a invokeAPI) openResult(ctx context.Context, id, event string) (*http.Response, error) {
	for {
		response, err := a.post(ctx, id, strings.NewReader(event), len(event))
		if err != nil || response.StatusCode == http.StatusOK {
			return response, err
		}
		response.Body.Close()
		time.Sleep(pollInterval)
	}
}

func (c *testCluster) readResidentBytes(t *testing.T, name string) int {
	node, err := c.GetNode(name)
	require.NoError(t, err)
	process, err := procfs.NewProc(node.PID)
	require.NoError(t, err)
	stat, err := process.Stat()
	require.NoError(t, err)
	return stat.ResidentMemory()
}

// countFailedSubmits submits to "echo" at a fixed interval until stop is called or the test ends.
func (c *testCluster) countFailedSubmits(t *testing.T) (stop func() (failureCount, count int)) {
	ctx, cancel := context.WithCancel(t.Context())
	var submitter sync.WaitGroup
	var failureCount, count int
	submitter.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			count++
			if _, err := c.client.Submit(t.Context(), client.Request{Function: "echo", Event: []byte("{}")}, 0); err != nil {
				if failureCount++; failureCount == 1 {
					t.Log("the first failed submit:", err)
				}
			}
		}
	})
	return func() (int, int) {
		cancel()
		submitter.Wait()
		return failureCount, count
	}
}

// This test is not parallel, because a decision also fails when other clusters take the CPU. An idle
// cluster counts the failures that the remaining load of the machine causes.
func TestManyRetriesGetALargeResultOnACappedLink(t *testing.T) {
	start := func() *testCluster {
		cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Hosts: 2, Gateways: 1, LinkMbit: 1000})
		require.NoError(t, err)
		c := adoptCluster(t, cluster)
		c.deployPython(t, "echo", echoSource)
		c.invoke(t, "echo", "", "{}")
		return c
	}
	c, idle := start(), start()
	c.deployPython(t, "padding", paddingSource)
	expected := crc32.ChecksumIEEE(c.invoke(t, "padding", largeResultID, largeResultEvent).Body)
	stopOther, stopIdle := c.countFailedSubmits(t), idle.countFailedSubmits(t)

	const clientCount = 200
	apis := c.listInvokeAPIs(t, "padding")
	runInParallel(t, clientCount, clientCount, func(ctx context.Context, index int) error {
		response, err := apis[index%len(apis)].openResult(ctx, largeResultID, largeResultEvent)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		checksum := crc32.NewIEEE()
		if _, err := io.Copy(checksum, response.Body); err != nil || checksum.Sum32() != expected {
			return fmt.Errorf("client %d read checksum %x, expected %x; error: %w", index, checksum.Sum32(), expected, err)
		}
		return nil
	})
	failureCount, count := stopOther()
	idleFailureCount, _ := stopIdle()
	t.Logf("%d of %d submits of another function failed, and %d on the idle cluster", failureCount, count, idleFailureCount)
	require.Less(t, failureCount, count/2)
	// Results on the connection that carries decisions failed 11% of them.
	require.LessOrEqual(t, failureCount, 2*idleFailureCount+count/20, "readers starved another function")
}

func TestLargeResultSurvivesItsLeaderInMidTransfer(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	c.deployPython(t, "padding", paddingSource)
	expected := crc32.ChecksumIEEE(c.invoke(t, "padding", largeResultID, largeResultEvent).Body)
	// One of the stores is the leader. A response that waits for its client continues on the next one.
	for _, store := range c.NodeNames(api.RoleStore) {
		c.waitFullyReplicated(t)
		response, err := c.listInvokeAPIs(t, "padding")[2].openResult(newContext(t), largeResultID, largeResultEvent)
		require.NoError(t, err)
		require.NoError(t, c.Kill(t.Context(), store))
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, crc32.ChecksumIEEE(body))
		require.NoError(t, c.Restart(newContext(t), store))
	}
}

func TestSlowClientsHoldLittleAndBlockNobody(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, Gateways: 1})
	c.deployPython(t, "padding", paddingSource)
	c.invoke(t, "padding", largeResultID, largeResultEvent)
	apis, gateway, ctx := c.listInvokeAPIs(t, "padding"), c.NodeNames(api.RoleGateway)[0], newContext(t)

	initialBytes := c.readResidentBytes(t, gateway)
	responses := make([]*http.Response, 300)
	runInParallel(t, len(responses), 8, func(_ context.Context, index int) (err error) {
		responses[index], err = apis[index%len(apis)].openResult(ctx, largeResultID, largeResultEvent) //nolint:bodyclose // closed below
		return err
	})
	stalledBytes := c.readResidentBytes(t, gateway)
	t.Logf("%d stalled readers took the gateway from %d to %d MB", len(responses), initialBytes/1e6, stalledBytes/1e6)
	require.Less(t, stalledBytes-initialBytes, len(responses)<<20)

	// These uploads lack only their last byte. Together they are far above the gateway's budget.
	event := `{"bytes": 4, "padding": "` + strings.Repeat("x", 6_000_000) + `"}`
	var ended sync.WaitGroup
	startUpload := func(target invokeAPI, sent string) {
		body, writer := io.Pipe()
		ended.Go(func() {
			defer writer.Close()
			if response, err := target.post(ctx, "stalled", body, len(sent)+1); err == nil {
				response.Body.Close()
			}
		})
		_, _ = io.WriteString(writer, sent) // fails if the gateway refuses the upload
	}
	for index := range 48 {
		startUpload(apis[index%len(apis)], event)
	}
	for _, target := range apis {
		startUpload(target, "{")
	}
	// Any later, the gateway's timeout would have made room.
	promptCtx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	for index, target := range apis {
		response, err := target.openResult(promptCtx, fmt.Sprint("prompt-", index), event)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}

	ended.Wait()
	require.NoError(t, ctx.Err(), "the gateway did not end every stalled upload")
	// The readers stalled before the uploads did, so their timeout has passed too.
	for _, response := range responses {
		_, err := io.Copy(io.Discard, response.Body)
		require.Error(t, err)
		require.NoError(t, ctx.Err())
		response.Body.Close()
	}
}
