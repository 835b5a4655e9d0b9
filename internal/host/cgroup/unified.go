package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// hostLeaf receives the processes of a pool's parent, because a v2 cgroup
	// whose children have controllers cannot have processes.
	hostLeaf = "burst.host"

	// maxMoveRounds allows for processes that fork while they are being moved.
	maxMoveRounds = 100
)

// prepareUnifiedParent returns a v2 cgroup whose children have the memory
// controller, for a process in the cgroup own.
//
//   - Alone in own, as in a systemd service, it takes over own.
//   - With other processes, as in a login session, it uses the nearest
//     ancestor that is already set up.
//   - Without such an ancestor, as in a container, it takes over own too.
func prepareUnifiedParent(own string) (string, error) {
	isAlone := slices.Equal(readFields(own, "cgroup.procs"), []string{strconv.Itoa(os.Getpid())})
	isLeaf := filepath.Base(own) == hostLeaf
	if ancestor := findMemoryAncestor(own); ancestor != "" && (isLeaf || !isAlone) {
		return ancestor, nil
	}
	if isLeaf {
		own = filepath.Dir(own) // another host is taking it over
	}
	if !listsMemory(own, "cgroup.controllers") {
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

// findMemoryAncestor returns the nearest of directory and its ancestors whose
// children have the memory controller, or "".
func findMemoryAncestor(directory string) string {
	for ; ; directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "cgroup.subtree_control")); err != nil {
			return ""
		}
		if listsMemory(directory, "cgroup.subtree_control") {
			return directory
		}
	}
}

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

func listsMemory(directory, name string) bool {
	return slices.Contains(readFields(directory, name), "memory")
}

// readFields returns nothing for a file that cannot be read.
func readFields(directory, name string) []string {
	content, _ := os.ReadFile(filepath.Join(directory, name))
	return strings.Fields(string(content))
}
