package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

// cgroupRemovalTimeout allows for sandboxes that are still exiting.
const cgroupRemovalTimeout = 20 * time.Second

// Up starts a cluster and returns once it serves and can lose a node. If the directory holds a
// stopped cluster, that one starts again with its data and its original layout. A new cluster that
// fails to start leaves only its logs and certificates.
func Up(ctx context.Context, options Options) (_ *Cluster, err error) {
	c := &Cluster{detach: options.Detach}
	if c.directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.Binary, err = findBinary(options.Binary); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return nil, err
	}
	isNew, err := c.startNodes(ctx, options)
	if err == nil {
		if err = c.waitServing(ctx); err != nil {
			err = errors.Join(err, c.Down())
		}
	}
	if err == nil {
		return c, nil
	}
	if isNew {
		err = errors.Join(err, c.discard())
	}
	return nil, err
}

// findBinary returns the absolute path of the executable name, or of this process's if name is empty.
func findBinary(name string) (string, error) {
	if name == "" {
		return os.Executable()
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// startNodes leaves no node running if it fails. isNew reports that it has planned a new cluster.
func (c *Cluster) startNodes(ctx context.Context, options Options) (isNew bool, err error) {
	err = c.updateDescription(func(description Description, err error) (Description, error) {
		isAbsent := errors.Is(err, os.ErrNotExist)
		if isAbsent {
			if description, err = c.planNodes(options); err == nil {
				err = origin.CheckBucket(options.resolveOrigin()) // An empty store takes a wrong endpoint for an outage.
			}
		} else if !c.IsStopped() {
			err = fmt.Errorf("a cluster is running in %s; stop it with `burst cluster down --dir %[1]s`", c.directory)
		}
		if err != nil {
			return description, err
		}
		c.initial, isNew = description, isAbsent
		return description, c.startProcesses(ctx, options.Binary, isNew, isNew && options.GrowFromOneStore)
	})
	if err != nil {
		err = errors.Join(err, killNodes(c.initial.Nodes))
	}
	return isNew, err
}

func (c *Cluster) startProcesses(ctx context.Context, binary string, isNew, growsFromOneStore bool) error {
	authority, err := pki.OpenAuthority(filepath.Join(c.directory, "authority"))
	if err != nil {
		return err
	}
	for index := range c.initial.Nodes {
		node := &c.initial.Nodes[index]
		node.Command[0] = binary
		if err := authority.Issue(c.certificateDirectory(node.Name), node.Name, pki.DefaultValidity); err != nil {
			return err
		}
		if node.HasRole(api.RoleGateway) {
			if err := authority.IssueSigner(c.certificateDirectory(node.Name), node.Name, pki.DefaultValidity); err != nil {
				return err
			}
		}
		if index == 0 && growsFromOneStore {
			if err := c.bootstrapFirstStore(ctx); err != nil {
				return err
			}
		}
		if err := c.startProcess(node, isNew); err != nil {
			return err
		}
	}
	return nil
}

// discard removes a cluster that never served, except for its logs. Otherwise the next Up would
// repeat the flags that made this one fail.
func (c *Cluster) discard() error {
	for _, node := range c.initial.Nodes {
		if err := os.RemoveAll(c.DataDirectory(node.Name)); err != nil {
			return err
		}
	}
	return os.RemoveAll(filepath.Join(c.directory, descriptionFile))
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
			for _, parent := range cgroup.ListPoolParents(node.PID) {
				cgroupParents[parent] = true
			}
		}
	}
	if err := killNodesAndSandboxes(description.Nodes); err != nil {
		return err
	}

	for parent := range cgroupParents {
		if err := pollUntil(context.Background(), cgroupRemovalTimeout, func() error { return cgroup.RemoveStalePools(parent) }); err != nil {
			// The busy one may be another cluster's, and the next host to start tries again.
			slog.Warn("a stale cgroup is still in use", "parent", parent, "error", fmt.Sprintf("%.300v", err))
		}
	}
	// Tools that work on a stopped node's directory must find the current data there.
	return c.recoverAbandonedVolumes(description.Nodes)
}
