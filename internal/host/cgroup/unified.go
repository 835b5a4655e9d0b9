package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	// hostLeaf receives the processes of a pool's parent, because a v2 cgroup
	// whose children have controllers cannot have processes.
	hostLeaf = "burst.host"

	// maxMoveRounds allows for processes that fork while they are being moved.
	maxMoveRounds = 100
)

// prepareUnifiedParent gives the children of the v2 cgroup own the memory controller, and returns it. Sandboxes stay
// below the host's own cgroup even if other processes share it, so that its limits bound them and they end with it.
func prepareUnifiedParent(own string) (string, error) {
	own = trimHostLeaf(own)
	if !hasMemoryController(own) {
		return "", newNoControllerError(own)
	}
	err := enableMemoryController(own)
	for round := 0; errors.Is(err, unix.EBUSY) && round < maxMoveRounds; round++ {
		if err = moveProcessesToLeaf(own); err == nil {
			err = enableMemoryController(own)
		}
	}
	if err != nil {
		return "", fmt.Errorf("enable the memory controller below %s (run as root, in a container with --privileged): %w", own, err)
	}
	return own, nil
}

func newNoControllerError(own string) error {
	return fmt.Errorf("the cgroup %s has no memory controller: under systemd set Delegate=yes, or start the host with --cgroups=false", own)
}

// trimHostLeaf returns the cgroup from which a host has moved the processes of directory, if one has.
func trimHostLeaf(directory string) string { return strings.TrimSuffix(directory, "/"+hostLeaf) }

func moveProcessesToLeaf(directory string) error {
	leaf := filepath.Join(directory, hostLeaf)
	if err := os.MkdirAll(leaf, 0o755); err != nil {
		return err
	}
	for _, pid := range readFields(directory, "cgroup.procs") {
		if err := writeValue(leaf, "cgroup.procs", pid); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// enableMemoryController gives the children of a v2 cgroup the controller.
func enableMemoryController(directory string) error {
	return writeValue(directory, "cgroup.subtree_control", "+memory")
}

func hasMemoryController(directory string) bool {
	return slices.Contains(readFields(directory, "cgroup.controllers"), "memory")
}

// readFields returns nothing for a file that cannot be read.
func readFields(directory, name string) []string {
	content, _ := procfile.Read(filepath.Join(directory, name))
	return strings.Fields(content)
}
