package e2e

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// countUnconfirmedDuring submits empty events to function, one at a time, until action returns.
func (c *testCluster) countUnconfirmedDuring(t *testing.T, function string, action func() error) (unconfirmedCount, submitCount int) {
	done := make(chan error, 1)
	go func() { done <- action() }()
	for ; len(done) == 0; submitCount++ {
		_, err := c.client.Submit(newContext(t), client.Request{Function: function, Event: []byte("{}")}, 0)
		if refusal, isRefused := errors.AsType[*client.RefusedError](err); !isRefused {
			assert.NoError(t, err)
		} else if refusal.Status == http.StatusServiceUnavailable {
			unconfirmedCount++
		}
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(t, <-done)
	return unconfirmedCount, submitCount
}

func TestLargeEventCausesNo503ForAnotherFunction(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2, LinkMbit: 1000, NodeFlags: []string{"--shards", "1"}})
	for _, function := range []string{"small", "large"} {
		c.deployPython(t, function, "def handler(event, context): return len(event)")
		c.invoke(t, function, "", "{}")
	}
	c.waitFullyReplicated(t)
	unconfirmedCount, submitCount := c.countUnconfirmedDuring(t, "small", func() error {
		_, err := c.client.Invoke(newContext(t), client.Request{Function: "large", Event: []byte(`"` + strings.Repeat("x", 5<<20) + `"`)})
		return err
	})
	knownfailure.ExpectIntermittent(t, "submits wait in their shard's log behind a large event", func(t require.TestingT) {
		require.Zero(t, unconfirmedCount, "of %d submits", submitCount)
	})
}
