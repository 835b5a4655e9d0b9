package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"
)

const (
	startTimeout = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
	logTailBytes = 3000
)

// probeClient ignores proxy settings, since nodes listen on loopback.
var probeClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (c *Cluster) callNode(ctx context.Context, node Node, method, path string) (status int, body string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+node.HTTPAddress+path, nil)
	if err != nil {
		return 0, "", err
	}
	request.Header.Set("Authorization", "Bearer "+c.initial.Token)
	response, err := probeClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, strings.TrimSpace(string(content)), err
}

func (c *Cluster) waitServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, node := range c.initial.Nodes {
		if err := c.waitForNode(ctx, node, func(status int) bool { return status == http.StatusOK }); err != nil {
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
		err := pollUntil(ctx, func() (bool, error) {
			status, err := gateways.GetStatus(ctx)
			if err == nil && (len(status.Problems) > 0 || len(status.Nodes) < len(c.initial.Nodes)) {
				err = fmt.Errorf("%d of %d nodes have joined: %s", len(status.Nodes), len(c.initial.Nodes), strings.Join(status.Problems, "; "))
			}
			return err == nil, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForNode polls a node's health until isExpected accepts the status. It fails if the node exits.
func (c *Cluster) waitForNode(ctx context.Context, node Node, isExpected func(status int) bool) error {
	return pollUntil(ctx, func() (bool, error) {
		if !node.IsRunning() {
			return true, fmt.Errorf("%s exited: %s", node.Name, c.readLogTail(node))
		}
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		status, body, err := c.callNode(probeCtx, node, http.MethodGet, "/healthz")
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("%s is not ready: %s", node.Name, body)
		}
		return err == nil, err
	})
}

// pollUntil calls check until it is done, and returns its last error.
func pollUntil(ctx context.Context, check func() (done bool, err error)) error {
	for {
		done, err := check()
		if done {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		}
	}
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
