// Package cgroup limits the memory and process count of sandboxes, on cgroup v1
// or v2.
//
// Creating a memory cgroup costs about 20 times as much as reusing one, and
// creations do not run in parallel, so a Pool reuses its groups. A Pool keeps
// them in a directory of its own, locked with flock for the life of the
// process. NewPool removes the empty directories of pools whose process died.
package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

// Limits bound all the processes of a group together. Zero means no limit.
type Limits struct {
	// MemoryBytes covers private pages, tmpfs files and kernel memory.
	MemoryBytes int64
	// ProcessCount includes threads.
	ProcessCount int
}

// Pool hands out groups. It is safe for concurrent use.
type Pool struct {
	version version
	// subtrees has one element for each hierarchy. The first has the memory
	// controller and the last has the pids controller.
	subtrees []*subtree

	mu         sync.Mutex
	idle       []*Group // oldest first, so that the kernel has freed their memory
	groupCount int
}

// NewPool creates the pool's directories. Close removes them.
func NewPool() (*Pool, error) {
	version, parents, err := findParents()
	if err != nil {
		return nil, fmt.Errorf("find the memory and pids cgroups: %w", err)
	}
	return newPool(version, parents)
}

func newPool(version version, parents []string) (*Pool, error) {
	p := &Pool{version: version}
	for _, parent := range parents {
		created, err := createSubtree(parent)
		if err == nil {
			p.subtrees = append(p.subtrees, created)
			err = version.prepareSubtree(created.directory)
		}
		if err != nil {
			_ = p.Close()
			return nil, fmt.Errorf("create a cgroup under %s (run as root, or under systemd with Delegate=yes): %w", parent, err)
		}
	}
	return p, nil
}

// Close removes every group. Their processes must have exited.
func (p *Pool) Close() error {
	var errs []error
	for _, owned := range p.subtrees {
		errs = append(errs, owned.remove())
	}
	return errors.Join(errs...)
}

// Acquire returns an empty group with the given limits.
func (p *Pool) Acquire(limits Limits) (*Group, error) {
	group, err := p.takeGroup()
	if err != nil {
		return nil, fmt.Errorf("create cgroup: %w", err)
	}
	if err := group.SetLimits(limits); err != nil {
		group.Release()
		return nil, err
	}
	return group, nil
}

func (p *Pool) takeGroup() (*Group, error) {
	p.mu.Lock()
	if len(p.idle) > 0 {
		group := p.idle[0]
		p.idle = p.idle[1:]
		p.mu.Unlock()
		return group, nil
	}
	p.groupCount++
	name := strconv.Itoa(p.groupCount)
	p.mu.Unlock()

	group := &Group{pool: p}
	for _, owned := range p.subtrees {
		directory := filepath.Join(owned.directory, name)
		if err := os.Mkdir(directory, 0o755); err != nil {
			return nil, err
		}
		group.directories = append(group.directories, directory)
	}
	// The file is absent on a kernel without swap.
	if err := writeValue(group.directories[0], p.version.swapFile, "0"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return group, nil
}

// Group is the cgroup of one sandbox. It is not safe for concurrent use.
type Group struct {
	pool        *Pool
	directories []string // parallel to Pool.subtrees
	limits      Limits
	// earlierOOMKills is the count of kills among the group's previous users.
	earlierOOMKills int
}

// SetLimits writes only the limits that differ from the current ones.
func (g *Group) SetLimits(limits Limits) error {
	version := g.pool.version
	if limits.MemoryBytes != g.limits.MemoryBytes {
		if err := writeValue(g.directories[0], version.memoryLimitFile, formatLimit(limits.MemoryBytes, version.unlimitedMemory)); err != nil {
			return fmt.Errorf("set the memory limit to %d bytes: %w", limits.MemoryBytes, err)
		}
		g.limits.MemoryBytes = limits.MemoryBytes
	}
	if limits.ProcessCount != g.limits.ProcessCount {
		if err := writeValue(g.directories[len(g.directories)-1], "pids.max", formatLimit(int64(limits.ProcessCount), "max")); err != nil {
			return fmt.Errorf("set the process limit to %d: %w", limits.ProcessCount, err)
		}
		g.limits.ProcessCount = limits.ProcessCount
	}
	return nil
}

// AttachPaths returns the files to which a single-threaded process writes "0"
// to join the group. On v1 this avoids the global lock that moving another
// process takes.
func (g *Group) AttachPaths() []string {
	paths := make([]string, len(g.directories))
	for index, directory := range g.directories {
		paths[index] = filepath.Join(directory, g.pool.version.attachFile)
	}
	return paths
}

// WasOOMKilled reports whether the kernel has killed a process for lack of
// memory since the group was acquired.
func (g *Group) WasOOMKilled() bool { return g.readOOMKillCount() > g.earlierOOMKills }

// Release returns the group to its pool. Its processes must have exited.
func (g *Group) Release() {
	g.earlierOOMKills = g.readOOMKillCount()
	g.pool.mu.Lock()
	defer g.pool.mu.Unlock()
	g.pool.idle = append(g.pool.idle, g)
}

// readOOMKillCount returns 0 if the count is unavailable; it only improves an
// error message.
func (g *Group) readOOMKillCount() int {
	events, _ := os.ReadFile(filepath.Join(g.directories[0], g.pool.version.oomEventsFile))
	for line := range strings.Lines(string(events)) {
		if value, ok := strings.CutPrefix(line, "oom_kill "); ok {
			count, _ := strconv.Atoi(strings.TrimSpace(value))
			return count
		}
	}
	return 0
}

func formatLimit(limit int64, unlimited string) string {
	if limit == 0 {
		return unlimited
	}
	return strconv.FormatInt(limit, 10)
}

func writeValue(directory, name, value string) error {
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}
