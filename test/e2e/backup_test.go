package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/backup"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/node"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/restore"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/pki"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// connectAsNode returns a connection to the stores with a node's certificate, and the stores.
func (c *testCluster) connectAsNode(t *testing.T) (*transport.Endpoint, *router.Router, []*wire.Store) {
	store, err := c.GetNode("store-0")
	require.NoError(t, err)
	credentials, err := pki.LoadCredentials(getFlagValue(store.Command, "--cert-dir"))
	require.NoError(t, err)
	stores, err := node.Config{Stores: strings.Split(getFlagValue(store.Command, "--stores"), ",")}.ParseStores()
	require.NoError(t, err)
	endpoint := transporttest.NewEndpoint(t, "test", func(config *transport.Config) { config.Credentials = credentials })
	routes, err := router.New(router.Config{Endpoint: endpoint, Seeds: []string{stores[0].Address}})
	require.NoError(t, err)
	transporttest.Start(t, routes.Run)
	require.NoError(t, routes.WaitReady(newContext(t)))
	return endpoint, routes, stores
}

// stateObserver holds a backup, and reports how many bytes of replicated state it has before each frame of it.
type stateObserver struct {
	content    bytes.Buffer
	stateBytes int
	observe    func(stateBytes int)
}

func (o *stateObserver) Write(data []byte) (int, error) {
	if frame := new(wire.BackupFrame); proto.Unmarshal(data, frame) == nil && len(frame.State) > 0 {
		o.observe(o.stateBytes)
		o.stateBytes += len(frame.State)
	}
	return o.content.Write(data)
}

func TestFunctionThatExistsOnlyDuringABackupStaysDeleted(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	// These results make the copy of the shards take many frames.
	const resultCount, randomBytes = 48, 150_000
	c.deployPython(t, "large", fmt.Sprintf("import os\ndef handler(event, context):\n    return os.urandom(%d).hex()", randomBytes))
	for range resultCount {
		c.invoke(t, "large", "", "{}")
	}
	endpoint, routes, stores := c.connectAsNode(t)
	isDeleted := false
	output := &stateObserver{observe: func(stateBytes int) {
		if stateBytes == 0 {
			_, err := c.client.Deploy(newContext(t), newPythonDeployment(t, "transient", echoSource))
			assert.NoError(t, err)
		} else if stateBytes > resultCount*randomBytes/2 && !isDeleted {
			isDeleted = assert.NoError(t, c.client.DeleteFunction(newContext(t), "transient"))
			_, err := origin.ListRoots(newContext(t), routes) // as a store's collection does
			assert.NoError(t, err)
		}
	}}
	require.NoError(t, backup.Write(newContext(t), endpoint, routes, output))
	require.True(t, isDeleted)

	require.NoError(t, c.Down())
	for _, store := range stores {
		require.NoError(t, c.Wipe(t.Context(), store.Name))
		target := restore.Target{Name: store.Name, DataDirectory: c.DataDirectory(store.Name), Stores: stores}
		_, err := restore.FillStore(newContext(t), target, bytes.NewReader(output.content.Bytes()))
		require.NoError(t, err)
	}
	_, err := localcluster.Up(newContext(t), localcluster.Options{Directory: c.Directory(), Binary: binaryPath})
	require.NoError(t, err)

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for range 100 { // New IDs reach every shard.
			_, err := c.client.Enqueue(newContext(t), client.Request{Function: "transient", Event: []byte("{}")})
			var problem *api.Problem
			require.ErrorAs(collect, err, &problem)
			require.Equal(collect, http.StatusNotFound, problem.Status)
		}
	}, waitTimeout, pollInterval)
	require.Len(t, c.invoke(t, "large", "", "{}").Body, 2*randomBytes+2)
}
