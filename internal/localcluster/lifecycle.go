package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

const (
	startTimeout = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
	logTailBytes = 2000
	// cgroupRemovalTimeout allows for sandboxes that are still exiting.
	cgroupRemovalTimeout = 20 * time.Second
)

// probeClient ignores proxy settings, since nodes listen on loopback.
var probeClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Up starts a cluster and returns once it serves and can lose a node. If the directory holds a
// stopped cluster, that one starts again with its data and its original layout.
func Up(ctx context.Context, options Options) (_ *Cluster, err error) {
	c := &Cluster{detach: options.Detach}
	if c.directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return nil, err
	}
	if err := c.startNodes(options); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.waitServing(ctx); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

func (c *Cluster) startNodes(options Options) error {
	unlock, err := c.lock()
	if err != nil {
		return err
	}
	defer unlock()

	description, err := c.Describe()
	if errors.Is(err, os.ErrNotExist) {
		description, err = c.planNodes(options)
	}
	if err != nil {
		return err
	}
	if slices.ContainsFunc(description.Nodes, Node.IsRunning) {
		return fmt.Errorf("a cluster is running in %s; stop it with `burst cluster down --dir %[1]s`", c.directory)
	}
	authority, err := pki.OpenAuthority(filepath.Join(c.directory, "authority"))
	if err != nil {
		return err
	}
	c.initial = description
	for index := range description.Nodes {
		node := &description.Nodes[index]
		node.Command[0] = options.Binary
		if err = authority.Issue(c.certificateDirectory(node.Name), node.Name, pki.DefaultValidity); err == nil {
			err = c.startProcess(node)
		}
		if err != nil {
			return errors.Join(err, killNodes(description.Nodes))
		}
	}
	return c.writeDescription(description)
}

func (c *Cluster) waitServing(ctx context.Context) error {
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
			return true, fmt.Errorf("%s exited: %s", node.Name, c.readLogTail(node.Name))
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

func (c *Cluster) readLogTail(name string) string {
	content, err := os.ReadFile(c.LogPath(name))
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(content[max(0, len(content)-logTailBytes):]))
}

// Down stops every node and keeps the data. Everything acknowledged is on disk already, so a node
// needs no orderly shutdown.
func (c *Cluster) Down() error {
	description, err := c.Describe()
	if err != nil {
		return err
	}
	// A killed host leaves its cgroups behind. Hosts that died earlier had the same parent.
	cgroupParents := map[string]bool{}
	for _, node := range description.Nodes {
		if node.IsRunning() {
			cgroupParents[cgroup.FindPoolParent(node.PID)] = true
		}
	}
	delete(cgroupParents, "")
	if err := killNodes(description.Nodes); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(context.Background(), cgroupRemovalTimeout)
	defer cancel()
	for parent := range cgroupParents {
		err := pollUntil(ctx, func() (bool, error) {
			err := cgroup.RemoveStalePools(parent)
			return err == nil, err
		})
		if err != nil {
			// The busy one may be another cluster's, and the next host to start tries again.
			slog.Warn("a stale cgroup is still in use", "parent", parent, "error", err)
		}
	}
	return nil
}
