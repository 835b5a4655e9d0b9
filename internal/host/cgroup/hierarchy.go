package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const (
	enableControllers = "+memory +pids"
	// hostLeaf holds the host process on v2, where a cgroup whose children
	// have controllers cannot have processes.
	hostLeaf = "burst.host"
)

// version holds what differs between cgroup v1 and v2.
type version struct {
	memoryLimitFile, unlimitedMemory    string
	swapFile, oomEventsFile, attachFile string
	isUnified                           bool
}

var (
	version1 = version{"memory.limit_in_bytes", "-1", "memory.swappiness", "memory.oom_control", "tasks", false}
	version2 = version{"memory.max", "max", "memory.swap.max", "memory.events", "cgroup.procs", true}
)

func (v version) prepareSubtree(directory string) error {
	if !v.isUnified {
		return nil
	}
	return writeValue(directory, "cgroup.subtree_control", enableControllers)
}

// findParents returns the directories under which a pool creates its own: this
// process's cgroups, so that their limits also bound the sandboxes.
func findParents() (version, []string, error) {
	self, err := procfs.Self()
	if err != nil {
		return version{}, nil, err
	}
	mounts, err := self.MountInfo()
	if err != nil {
		return version{}, nil, err
	}
	memberships, err := self.Cgroups()
	if err != nil {
		return version{}, nil, err
	}

	memory, pids := findOwnCgroup(mounts, memberships, "memory"), findOwnCgroup(mounts, memberships, "pids")
	if memory != "" && pids != "" {
		return version1, slices.Compact([]string{memory, pids}), nil
	}
	own := findOwnCgroup(mounts, memberships, "")
	if own == "" {
		return version{}, nil, errors.New("no cgroup file system is mounted; mount one with: mount -t cgroup2 none /sys/fs/cgroup")
	}
	parent, err := findUnifiedParent(own)
	return version2, []string{parent}, err
}

// findOwnCgroup returns this process's directory in the v1 hierarchy of
// controller, or in the v2 hierarchy if controller is empty; "" if there is none.
func findOwnCgroup(mounts []*procfs.MountInfo, memberships []procfs.Cgroup, controller string) string {
	index := slices.IndexFunc(memberships, func(membership procfs.Cgroup) bool {
		return slices.Contains(membership.Controllers, controller) || controller == "" && membership.HierarchyID == 0
	})
	if index < 0 {
		return ""
	}
	for _, mount := range mounts {
		_, hasController := mount.SuperOptions[controller]
		isHierarchy := mount.FSType == "cgroup" && hasController || mount.FSType == "cgroup2" && controller == ""
		if relative, err := filepath.Rel(mount.Root, memberships[index].Path); isHierarchy && err == nil && filepath.IsLocal(relative) {
			return filepath.Join(mount.MountPoint, relative)
		}
	}
	return ""
}

// findUnifiedParent returns own if this process is alone in it, as in a systemd
// service. Otherwise, as in a login session, own cannot have children with
// controllers, and the result is the nearest ancestor that already does.
func findUnifiedParent(own string) (string, error) {
	processes, _ := os.ReadFile(filepath.Join(own, "cgroup.procs"))
	if filepath.Base(own) != hostLeaf && strings.TrimSpace(string(processes)) == strconv.Itoa(os.Getpid()) {
		leaf := filepath.Join(own, hostLeaf)
		err := errors.Join(os.MkdirAll(leaf, 0o755), writeValue(leaf, "cgroup.procs", "0"), writeValue(own, "cgroup.subtree_control", enableControllers))
		if err != nil {
			return "", fmt.Errorf("enable the controllers in %s (under systemd, set Delegate=yes): %w", own, err)
		}
		return own, nil
	}
	for directory := own; ; directory = filepath.Dir(directory) {
		enabled, err := os.ReadFile(filepath.Join(directory, "cgroup.subtree_control"))
		if err != nil {
			return "", fmt.Errorf("neither %s nor an ancestor has %q in cgroup.subtree_control; run the host as a systemd service with Delegate=yes", own, enableControllers)
		}
		if controllers := strings.Fields(string(enabled)); slices.Contains(controllers, "memory") && slices.Contains(controllers, "pids") {
			return directory, nil
		}
	}
}
