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

// hostLeaf holds the host process on v2, where a cgroup whose children have
// controllers cannot have processes.
const hostLeaf = "burst.host"

// version holds what differs between cgroup v1 and v2.
type version struct {
	memoryLimitFile, unlimitedMemory    string
	swapFile, oomEventsFile, attachFile string
}

var (
	version1 = version{"memory.limit_in_bytes", "-1", "memory.swappiness", "memory.oom_control", "tasks"}
	version2 = version{"memory.max", "max", "memory.swap.max", "memory.events", "cgroup.procs"}
)

// enableMemoryController gives the children of a v2 cgroup the controller.
func enableMemoryController(directory string) error {
	return writeValue(directory, "cgroup.subtree_control", "+memory")
}

// findParent returns the directory under which a pool creates its own: this
// process's cgroup, so that its limit also bounds the sandboxes.
func findParent() (version, string, error) {
	self, err := procfs.Self()
	if err != nil {
		return version{}, "", err
	}
	mounts, err := self.MountInfo()
	if err != nil {
		return version{}, "", err
	}
	memberships, err := self.Cgroups()
	if err != nil {
		return version{}, "", err
	}

	if own := findOwnCgroup(mounts, memberships, "memory"); own != "" {
		return version1, own, nil
	}
	own := findOwnCgroup(mounts, memberships, "")
	if own == "" {
		return version{}, "", errors.New("no cgroup file system is mounted; mount one with: mount -t cgroup2 none /sys/fs/cgroup")
	}
	parent, err := findUnifiedParent(own)
	return version2, parent, err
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
		err := errors.Join(os.MkdirAll(leaf, 0o755), writeValue(leaf, "cgroup.procs", "0"), enableMemoryController(own))
		if err != nil {
			return "", fmt.Errorf("enable the memory controller in %s (under systemd, set Delegate=yes): %w", own, err)
		}
		return own, nil
	}
	for directory := own; ; directory = filepath.Dir(directory) {
		enabled, err := os.ReadFile(filepath.Join(directory, "cgroup.subtree_control"))
		if err != nil {
			return "", fmt.Errorf("neither %s nor an ancestor has memory in cgroup.subtree_control; run the host as a systemd service with Delegate=yes", own)
		}
		if slices.Contains(strings.Fields(string(enabled)), "memory") {
			return directory, nil
		}
	}
}
