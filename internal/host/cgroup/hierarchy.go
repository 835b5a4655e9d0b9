package cgroup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// version holds what differs between cgroup v1 and v2.
type version struct {
	memoryLimitFile, unlimitedMemory string
	swapFile, attachFile             string
	oomKills, limitHits              counter
	usage, activeFile, inactiveFile  counter
	anonymous, shared                counter
	// throttleLimitFile holds a limit above which the kernel slows processes and kills none. Version 1 has none.
	throttleLimitFile string
}

// counter locates a number in a cgroup's file.
type counter struct{ file, linePrefix string }

// parse returns 0 if content lacks the counter.
func (c counter) parse(content string) int {
	for line := range strings.Lines(content) {
		if value, ok := strings.CutPrefix(line, c.linePrefix); ok {
			count, _ := strconv.Atoi(strings.TrimSpace(value))
			return count
		}
	}
	return 0
}

var (
	version1 = version{
		memoryLimitFile: "memory.limit_in_bytes", unlimitedMemory: "-1", swapFile: "memory.swappiness", attachFile: "tasks",
		oomKills: counter{"memory.oom_control", "oom_kill "}, limitHits: counter{"memory.failcnt", ""},
		usage: counter{"memory.usage_in_bytes", ""}, activeFile: counter{"memory.stat", "total_active_file "}, inactiveFile: counter{"memory.stat", "total_inactive_file "},
		anonymous: counter{"memory.stat", "total_rss "}, shared: counter{"memory.stat", "total_shmem "},
	}
	version2 = version{
		memoryLimitFile: "memory.max", unlimitedMemory: "max", swapFile: "memory.swap.max", attachFile: "cgroup.procs", throttleLimitFile: "memory.high",
		oomKills: counter{"memory.events", "oom_kill "}, limitHits: counter{"memory.events", "oom "},
		usage: counter{"memory.current", ""}, activeFile: counter{"memory.stat", "active_file "}, inactiveFile: counter{"memory.stat", "inactive_file "},
		anonymous: counter{"memory.stat", "anon "}, shared: counter{"memory.stat", "shmem "},
	}
)

// Check returns an error, with its fix, if NewPool cannot succeed on this machine. It changes nothing.
func Check() error {
	version, own, err := findMemoryCgroup()
	if err != nil {
		return err
	}
	if err := unix.Access(own, unix.W_OK); err != nil {
		return fmt.Errorf("cannot write to %s (%w): run as root, in a container with --privileged", own, err)
	}
	if version == version2 && !hasMemoryController(trimHostLeaf(own)) {
		return newNoControllerError(own)
	}
	return nil
}

// findParent returns the directory under which a pool creates its own: this
// process's cgroup, so that its limit also bounds the sandboxes.
func findParent() (version, string, error) {
	version, parent, err := findMemoryCgroup()
	if err == nil && version == version2 {
		parent, err = prepareUnifiedParent(parent)
	}
	return version, parent, err
}

// findMemoryCgroup returns this process's directory in the hierarchy that limits memory.
func findMemoryCgroup() (version, string, error) { return findCgroup("memory") }

// findCgroup returns this process's directory in the v1 hierarchy of controller, or else in the v2 hierarchy.
func findCgroup(controller string) (version, string, error) {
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

	if own := findOwnCgroup(mounts, memberships, controller); own != "" {
		return version1, own, nil
	}
	if own := findOwnCgroup(mounts, memberships, ""); own != "" {
		return version2, own, nil
	}
	return version{}, "", errors.New("no cgroup file system is mounted; mount one with: mount -t cgroup2 none /sys/fs/cgroup")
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
