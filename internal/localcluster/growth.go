package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/burst-runtime/burst/api"
)

// UngrownDiskPath returns where Options.GrowFromOneStore keeps the first store's data directory from
// before the others joined.
func (c *Cluster) UngrownDiskPath() string {
	return c.DataDirectory(c.NodeNames(api.RoleStore)[0]) + ".ungrown"
}

// CopyDirectory uses cp because it keeps holes, modes and links.
func CopyDirectory(ctx context.Context, source, target string) error {
	// An orphaned cp could write into a later copy. The parent-death signal follows the thread that forked.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(ctx, "cp", "-aT", source, target)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s to %s: %w: %s", source, target, err, output)
	}
	return nil
}

// bootstrapFirstStore runs the first store as a cluster of its own, stops it and copies its disk.
func (c *Cluster) bootstrapFirstStore(ctx context.Context) error {
	first := c.initial.Nodes[0]
	first.Command = slices.Clone(first.Command)
	stores := &first.Command[slices.Index(first.Command, "--stores")+1]
	*stores, _, _ = strings.Cut(*stores, ",")
	if err := c.startProcess(&first, true); err != nil {
		return err
	}
	if err := errors.Join(c.waitForNode(ctx, first, true), killNodes([]Node{first})); err != nil {
		return err
	}
	return CopyDirectory(ctx, c.DataDirectory(first.Name), c.UngrownDiskPath())
}
