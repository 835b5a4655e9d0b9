package cgroup

import (
	"math"
	"os"
	"path/filepath"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// Headroom reads the memory limits that apply to this process and its sandboxes.
type Headroom struct {
	version version
	// directories holds the process's cgroup and its ancestors.
	directories []string
}

// FindHeadroom finds no limits on a machine without a memory cgroup.
func FindHeadroom() Headroom {
	version, directory, err := findMemoryCgroup()
	if err != nil {
		return Headroom{}
	}
	return Headroom{version, listAncestors(directory)}
}

// listAncestors returns the cgroup directory and those above it.
func listAncestors(directory string) (directories []string) {
	for err := error(nil); err == nil; directory = filepath.Dir(directory) {
		directories = append(directories, directory)
		_, err = os.Stat(filepath.Join(filepath.Dir(directory), "cgroup.procs"))
	}
	return directories
}

// GetAvailableBytes returns the least memory that any of the limits leaves. Like MemAvailable, it counts the
// page cache as available.
func (h Headroom) GetAvailableBytes() int64 {
	availableBytes := math.MaxInt64
	for _, directory := range h.directories {
		for _, file := range []string{h.version.memoryLimitFile, h.version.throttleLimitFile} {
			if file == "" {
				continue
			}
			// A missing limit reads as zero in version 2, and as nearly the largest integer in version 1.
			if limit := readCounter(directory, counter{file: file}); limit > 0 && limit < math.MaxInt64/2 {
				availableBytes = min(availableBytes, limit-readUsedBytes(directory, h.version))
			}
		}
	}
	return int64(max(0, availableBytes))
}

// GetUsedBytes returns the group's memory without the page cache.
func (g *Group) GetUsedBytes() int64 { return int64(readUsedBytes(g.directory, g.pool.version)) }

// GetUnreclaimableBytes returns the group's private pages, and those of its tmpfs files and shared memory.
func (g *Group) GetUnreclaimableBytes() (anonymousBytes, sharedBytes int64) {
	v := g.pool.version
	stat, _ := procfile.Read(filepath.Join(g.directory, v.anonymous.file))
	return int64(v.anonymous.parse(stat)), int64(v.shared.parse(stat))
}

// reclaimableSlab counts cached directory entries and inodes. Only version 2 reports it.
var reclaimableSlab = counter{"memory.stat", "slab_reclaimable "}

func readUsedBytes(directory string, v version) int {
	stat, _ := procfile.Read(filepath.Join(directory, v.activeFile.file))
	return max(0, readCounter(directory, v.usage)-v.activeFile.parse(stat)-v.inactiveFile.parse(stat)-reclaimableSlab.parse(stat))
}

func readCounter(directory string, source counter) int {
	content, _ := procfile.Read(filepath.Join(directory, source.file))
	return source.parse(content)
}
