package main

import (
	"bytes"
	"hash/crc32"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"

	"golang.org/x/sys/unix"
)

type node struct {
	value       int
	left, right *node
}

func buildTree(depth, value int) *node {
	if depth == 0 {
		return nil
	}
	return &node{value, buildTree(depth-1, value*2), buildTree(depth-1, value*2+1)}
}

func (n *node) sum() int {
	if n == nil {
		return 0
	}
	return n.value + n.left.sum() + n.right.sum()
}

// newGarbageCollection replaces parts of a heap that was built before the snapshot.
func newGarbageCollection() handler {
	root := buildTree(19, 1)
	return func(step int) any {
		root.left, root.right = root.right, buildTree(18, step)
		runtime.GC()
		return root.sum()
	}
}

// newScavenger returns filled pages to the kernel. The runtime then assumes
// that they read as zeros.
func newScavenger() handler {
	const blockBytes = 4 << 20
	var blocks [][]byte
	for range 12 {
		blocks = append(blocks, bytes.Repeat([]byte{0xff}, blockBytes))
	}
	return func(step int) any {
		clear(blocks[:min(3*step+3, len(blocks))])
		debug.FreeOSMemory()
		nonzeroCount := 0
		for range 6 {
			nonzeroCount += blockBytes - bytes.Count(make([]byte, blockBytes), []byte{0})
		}
		return nonzeroCount
	}
}

// newCache churns the heap over many invocations.
func newCache() handler {
	cache := map[int][]byte{}
	for key := range 20_000 {
		cache[key] = bytes.Repeat([]byte{byte(key)}, key%400)
	}
	return func(step int) any {
		var checksum uint32
		for offset := range 300 {
			key := (step*7919 + offset*104_729) % 30_000
			checksum = crc32.Update(checksum, crc32.IEEETable, cache[key])
			delete(cache, key)
			cache[key*3%30_000] = bytes.Repeat([]byte{byte(checksum)}, 4*offset)
		}
		return []any{checksum, len(cache)}
	}
}

// newLargeHeap keeps 120 MB, and replaces it 5 times at each step.
func newLargeHeap() handler {
	blocks := make([][]byte, 120)
	return func(step int) any {
		for index := range 5 * len(blocks) {
			blocks[index%len(blocks)] = bytes.Repeat([]byte{byte(step)}, 1_000_000)
		}
		return map[string]int64{"byte": int64(blocks[0][0]), "limit_mb": debug.SetMemoryLimit(-1) >> 20}
	}
}

// newStarvedLargeHeap is newLargeHeap with all threads on one CPU, where the handler's thread has priority over
// those of the collector. A saturated host schedules them like that by chance.
func newStarvedLargeHeap() handler {
	handle := newLargeHeap()
	return func(step int) any {
		runtime.GC() // This starts the collector's threads.
		runtime.LockOSThread()
		// A thread cannot be bound to the first CPUs, which are the virtual ones.
		var selected unix.CPUSet
		for cpu := 64*len(selected) - 1; cpu >= 0 && unix.SchedSetaffinity(0, &selected) != nil; cpu-- {
			selected.Zero()
			selected.Set(cpu)
		}
		for _, thread := range must(os.ReadDir("/proc/self/task")) {
			threadID := must(strconv.Atoi(thread.Name()))
			check(unix.SchedSetaffinity(threadID, &selected))
			if threadID != unix.Gettid() {
				check(unix.Setpriority(unix.PRIO_PROCESS, threadID, 19))
			}
		}
		return handle(step)
	}
}
