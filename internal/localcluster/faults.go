package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

// Kill sends SIGKILL to a node, whose sandboxes die with it, and waits until it has exited.
func (c *Cluster) Kill(_ context.Context, name string) error {
	node, err := c.GetNode(name)
	if err != nil {
		return err
	}
	return killNodes([]Node{node})
}

// Stop sends SIGTERM to a node, as a supervisor does, and waits until it has exited.
func (c *Cluster) Stop(_ context.Context, name string) error {
	node, err := c.getRunningNode(name)
	if err != nil {
		return err
	}
	if err := signalProcesses(syscall.SIGTERM, node.PID); err != nil {
		return err
	}
	return waitForExit([]Node{node})
}

// Pause stops a node and its sandboxes.
func (c *Cluster) Pause(_ context.Context, name string) error {
	node, err := c.getRunningNode(name)
	if err != nil {
		return err
	}
	// The node stops first, so that it starts no sandbox after they are listed.
	if err := signalProcesses(syscall.SIGSTOP, node.PID); err != nil {
		return err
	}
	return signalProcesses(syscall.SIGSTOP, listDescendants(node.PID)...)
}

// Resume undoes Pause.
func (c *Cluster) Resume(_ context.Context, name string) error {
	node, err := c.getRunningNode(name)
	if err != nil {
		return err
	}
	// The node continues last, since it may decide to suspend its sandboxes.
	return signalProcesses(syscall.SIGCONT, append(listDescendants(node.PID), node.PID)...)
}

// Restart kills a node if it is running, starts it again, and waits until it answers HTTP. The node
// may still be catching up then, or waiting for other nodes to return.
func (c *Cluster) Restart(ctx context.Context, name string) error {
	return c.RestartWithBinary(ctx, name, "")
}

// RestartWithBinary is Restart with another burst executable, which later restarts keep. An empty
// binary means the node's current one.
func (c *Cluster) RestartWithBinary(ctx context.Context, name, binary string) error {
	if err := c.Kill(ctx, name); err != nil {
		return err
	}
	var node *Node
	err := c.updateDescription(func(description Description, err error) (Description, error) {
		if err != nil {
			return description, err
		}
		if node = &description.Nodes[description.findNode(name)]; node.IsRunning() {
			return description, nil // a concurrent restart came first
		}
		node.Command[0] = cmp.Or(binary, node.Command[0])
		return description, c.startProcess(node, false)
	})
	if err != nil {
		return err
	}
	return c.waitForNode(ctx, *node, false)
}

// Wipe empties a stopped node's data directory.
func (c *Cluster) Wipe(_ context.Context, name string) error {
	return c.callOnNodeData(name, func() error {
		return errors.Join(os.RemoveAll(c.DataDirectory(name)), os.Mkdir(c.DataDirectory(name), 0o700))
	})
}

// Corrupt changes bytes in every chunk that a stopped node keeps on disk.
func (c *Cluster) Corrupt(_ context.Context, name string) error {
	return c.callOnNodeData(name, func() error { return chunklog.Corrupt(c.DataDirectory(name)) })
}

// Isolate makes a node silently drop its traffic with all other nodes.
func (c *Cluster) Isolate(ctx context.Context, name string) error {
	return c.injectFault(ctx, name, "isolate")
}

// IsolateIncoming is Isolate for the connections that other nodes open.
func (c *Cluster) IsolateIncoming(ctx context.Context, name string) error {
	return c.injectFault(ctx, name, "isolate-incoming")
}

// IsolateOutgoing is Isolate for the connections that the node opens.
func (c *Cluster) IsolateOutgoing(ctx context.Context, name string) error {
	return c.injectFault(ctx, name, "isolate-outgoing")
}

// Heal ends every kind of isolation.
func (c *Cluster) Heal(ctx context.Context, name string) error {
	return c.injectFault(ctx, name, "heal")
}

// DropCaches makes every running host discard its chunks and idle sandboxes.
func (c *Cluster) DropCaches(ctx context.Context) error {
	var group errgroup.Group
	for _, name := range c.NodeNames(api.RoleHost) {
		if c.checkStopped(name) != nil {
			group.Go(func() error { return c.injectFault(ctx, name, "drop-caches") })
		}
	}
	return group.Wait()
}

// DropPageCache removes the hosts' files from this machine's page cache, as a long silence would.
func (c *Cluster) DropPageCache() error {
	for _, name := range c.NodeNames(api.RoleHost) {
		err := filepath.WalkDir(c.DataDirectory(name), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				err = dropCachedPages(path)
			}
			if errors.Is(err, fs.ErrNotExist) { // The host is running.
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func dropCachedPages(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	// The kernel keeps dirty pages.
	return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}

func (c *Cluster) injectFault(ctx context.Context, name, fault string) error {
	node, err := c.getRunningNode(name)
	if err != nil {
		return err
	}
	if node.isPaused() {
		return fmt.Errorf("%s on %s: the node is paused; resume it first", fault, name)
	}
	_, err = c.callNode(ctx, node, http.MethodPost, "/faults/"+fault, exitTimeout)
	return err
}

func (c *Cluster) getRunningNode(name string) (Node, error) {
	node, err := c.GetNode(name)
	if err == nil && !node.IsRunning() {
		err = fmt.Errorf("%s is not running; restart it first", name)
	}
	return node, err
}

func (c *Cluster) checkStopped(name string) error {
	node, err := c.GetNode(name)
	if err == nil && node.IsRunning() {
		err = fmt.Errorf("%s is running; kill it first", name)
	}
	return err
}
