// Package cgroup limits the memory and the process IDs of sandboxes, on cgroup v1 or v2.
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
	"sync"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// Pool hands out groups. It is safe for concurrent use. A nil Pool hands out nil groups.
type Pool struct {
	version      version
	subtree      *subtree
	groupKillers []string
	// processSubtree is nil unless LimitProcesses has found a separate v1 hierarchy for process IDs.
	processSubtree *subtree
	// processDirectory is the cgroup that counts the sandboxes' process IDs, or "" if there is none.
	processDirectory string

	mu         sync.Mutex
	all        []*Group
	idle       []*Group // oldest first, so that the kernel has freed their memory
	groupCount int
}

// NewPool creates the pool's directory. Close removes it.
func NewPool() (*Pool, error) {
	version, parent, err := findParent()
	if err != nil {
		return nil, fmt.Errorf("find the memory cgroup: %w", err)
	}
	created, err := createSubtree(parent)
	if err != nil {
		return nil, fmt.Errorf("create a cgroup under %s (run as root, or under systemd with Delegate=yes): %w", parent, err)
	}
	if version == version2 {
		if err := enableMemoryController(created.directory); err != nil {
			return nil, errors.Join(err, created.remove())
		}
	}
	return &Pool{version: version, subtree: created, groupKillers: disableGroupKill(parent)}, nil
}

// Close removes every group. Their processes must have exited.
func (p *Pool) Close() error {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, group := range p.all {
		group.oomKills.close()
		group.limitHits.close()
		group.oomEvents.close()
	}
	if p.processSubtree != nil {
		return errors.Join(p.processSubtree.remove(), p.subtree.remove())
	}
	return p.subtree.remove()
}

// Acquire returns an empty group, which may have the memory limit of its last use.
func (p *Pool) Acquire() (*Group, error) {
	if p == nil {
		return nil, nil
	}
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

	group := &Group{pool: p, directory: filepath.Join(p.subtree.directory, name)}
	if err := os.Mkdir(group.directory, 0o755); err != nil {
		return nil, fmt.Errorf("create cgroup: %w", err)
	}
	// The file is absent on a kernel without swap.
	if err := writeValue(group.directory, p.version.swapFile, "0"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var err error
	if group.oomKills, err = openCounter(group.directory, p.version.oomKills); err != nil {
		return nil, err
	}
	if group.limitHits, err = openCounter(group.directory, p.version.limitHits); err != nil {
		group.oomKills.close()
		return nil, err
	}
	group.oomEvents = openOOMEvents(group.directory)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all = append(p.all, group)
	return group, nil
}

// Group is the cgroup of one sandbox. It is not safe for concurrent use.
type Group struct {
	pool                *Pool
	directory           string
	limitBytes          int64
	oomKills, limitHits watchedCounter
	oomEvents           *oomEvents
}

// SetMemoryLimit bounds the private pages, tmpfs files and kernel memory of all the group's processes together.
// Zero means no limit. It makes no system call for the current limit.
func (g *Group) SetMemoryLimit(limitBytes int64) error {
	if limitBytes == g.limitBytes {
		return nil
	}
	value := g.pool.version.unlimitedMemory
	if limitBytes > 0 {
		value = strconv.FormatInt(limitBytes, 10)
	}
	if err := writeValue(g.directory, g.pool.version.memoryLimitFile, value); err != nil {
		return fmt.Errorf("set the memory limit to %d bytes: %w", limitBytes, err)
	}
	g.limitBytes = limitBytes
	return nil
}

// Attachment says how a process joins a group. The zero value joins none.
type Attachment struct {
	// Path is the file to which a single-threaded process writes "0". On v1 that avoids the global lock that
	// moving another process takes.
	Path string
	// IsUnified reports cgroup v2, where clone3 can create the process in the directory of Path. Moving it there
	// would take a machine-wide lock that waits for an RCU grace period.
	IsUnified bool
}

// GetAttachment accepts a nil group.
func (g *Group) GetAttachment() Attachment {
	if g == nil {
		return Attachment{}
	}
	return Attachment{filepath.Join(g.directory, g.pool.version.attachFile), g.pool.version == version2}
}

// OOMCause says why the kernel killed a process of a group for lack of memory. Of two causes, the greater
// value decides.
type OOMCause int

const (
	// NoOOMKill means that it killed none.
	NoOOMKill OOMCause = iota
	// OwnLimit means that the group's own limit refused memory.
	OwnLimit
	// OuterLimit means that the machine, or a parent's limit, had no memory left.
	OuterLimit
)

// TakeOOMCause reports on the time since the previous call, or since the group was acquired.
func (g *Group) TakeOOMCause() OOMCause {
	// A refusal precedes its kill, so it is read second.
	hasKilled, hasRefused := g.oomKills.hasGrown(), g.limitHits.hasGrown()
	mayBeOwn := g.oomEvents.mayHaveOwnEvent()
	switch {
	case !hasKilled:
		return NoOOMKill
	case hasRefused && mayBeOwn:
		return OwnLimit
	}
	return OuterLimit
}

// Release returns the group to its pool. Its processes must have exited. It accepts a nil group.
func (g *Group) Release() {
	if g == nil {
		return
	}
	g.TakeOOMCause()
	g.pool.mu.Lock()
	defer g.pool.mu.Unlock()
	g.pool.idle = append(g.pool.idle, g)
}

// watchedCounter keeps its file open, because every invocation reads it, and opening costs ten times as much as reading.
// An os.File would join the runtime's poller.
type watchedCounter struct {
	counter
	descriptor, value int
}

func openCounter(directory string, source counter) (watchedCounter, error) {
	descriptor, err := unix.Open(filepath.Join(directory, source.file), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return watchedCounter{}, fmt.Errorf("open %s: %w", source.file, err)
	}
	return watchedCounter{counter: source, descriptor: descriptor}, nil
}

// hasGrown compares with the previous call.
func (c *watchedCounter) hasGrown() bool {
	var content [256]byte
	length, _ := unix.Pread(c.descriptor, content[:], 0)
	previous := c.value
	c.value = c.parse(string(content[:max(0, length)]))
	return c.value > previous
}

func (c *watchedCounter) close() { unix.Close(c.descriptor) }

func writeValue(directory, name, value string) error {
	return procfile.Write(filepath.Join(directory, name), value)
}
