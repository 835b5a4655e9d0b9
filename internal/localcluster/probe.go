package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	startTimeout = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
	logTailBytes = 3000
)

// callNode fails unless the status is a success. hasAnswered is set for any status.
func (c *Cluster) callNode(ctx context.Context, node Node, method, path string, timeout time.Duration) (hasAnswered bool, err error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+node.HTTPAddress+path, nil)
	if err != nil {
		return false, err
	}
	request.Header.Set("Authorization", "Bearer "+c.initial.Token)
	// This transport ignores proxy settings, since nodes listen on loopback.
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: timeout}).Do(request)
	if err != nil {
		return false, fmt.Errorf("%s: %w", node.Name, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("%s answered %s with HTTP %d: %s", node.Name, path, response.StatusCode, bytes.TrimSpace(body))
	}
	return true, err
}

func (c *Cluster) waitServing(ctx context.Context) error {
	for _, node := range c.initial.Nodes {
		if err := c.waitForNode(ctx, node, true); err != nil {
			return err
		}
	}
	// Every gateway must have every node in its view, and every host a session with its scheduler.
	gateways, err := c.NewClient()
	if err != nil {
		return err
	}
	defer gateways.Close()
	for range c.initial.Gateways {
		err := pollUntil(ctx, startTimeout, func() error {
			status, err := gateways.GetStatus(ctx)
			if err == nil && (len(status.Problems) > 0 || len(status.Nodes) < len(c.initial.Nodes)) {
				err = fmt.Errorf("%d of %d nodes have joined: %s", len(status.Nodes), len(c.initial.Nodes), strings.Join(status.Problems, "; "))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForNode polls until a node answers HTTP and, with mustBeHealthy, passes its health check. It fails if the node exits.
func (c *Cluster) waitForNode(ctx context.Context, node Node, mustBeHealthy bool) error {
	return pollUntil(ctx, startTimeout, func() error {
		if !node.IsRunning() {
			return backoff.Permanent(fmt.Errorf("%s exited: %s", node.Name, c.readLogTail(node)))
		}
		if hasAnswered, err := c.callNode(ctx, node, http.MethodGet, "/healthz", probeTimeout); mustBeHealthy || !hasAnswered {
			return err
		}
		return nil
	})
}

// pollUntil calls check until it succeeds or fails permanently, or for timeout. It returns the last error.
func pollUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, check() },
		backoff.WithBackOff(backoff.NewConstantBackOff(pollInterval)), backoff.WithMaxElapsedTime(timeout))
	return err
}

// FormatLogTails returns the end of every node's log.
func (c *Cluster) FormatLogTails() string {
	var text strings.Builder
	for _, node := range c.initial.Nodes {
		fmt.Fprintf(&text, "log of %s:\n%s\n", node.Name, c.readLogTail(node))
	}
	return text.String()
}

func (c *Cluster) readLogTail(node Node) string {
	content, err := os.ReadFile(c.LogPath(node.Name))
	if err != nil {
		return err.Error()
	}
	start := min(max(int(node.logOffset), len(content)-logTailBytes), len(content))
	return strings.TrimSpace(string(content[start:]))
}
