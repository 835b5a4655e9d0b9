package sandbox

import (
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// /tmp is a tmpfs, whose pages the kernel charges to the sandbox's cgroup, but it must not count against the sandbox's memory.
// Before the first file is created, the cgroup's limit therefore grows by the size of /tmp. From then on the
// host measures the other memory, and enforces that limit itself. See journal/tmp-apart-from-memory.md.
const (
	minMemoryCheckInterval, maxMemoryCheckInterval = 5 * time.Millisecond, time.Second
	// maxGrowthBytesPerMs is about the rate at which one thread can touch new pages.
	maxGrowthBytesPerMs = 4 << 20
)

// prepareFileCreation precedes the first call that may create a regular file.
func (s *Sandbox) prepareFileCreation(call *seccomp.Notification) {
	if err := s.makeRoomForTemporaryFiles(); err != nil {
		s.fail(fmt.Errorf("make room for /tmp: %w", err))
		return
	}
	s.hasTemporaryRoom.Store(true)
	call.Continue()
}

func (s *Sandbox) makeRoomForTemporaryFiles() error {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	if s.cgroup == nil || s.memoryMB == 0 || s.isCgroupReleased || s.memoryTimer != nil {
		return nil
	}
	if err := s.cgroup.SetMemoryLimit(int64(s.memoryMB)<<20 + launcher.TemporaryBytes); err != nil {
		return err
	}
	s.memoryTimer = time.AfterFunc(minMemoryCheckInterval, s.checkMemory)
	return nil
}

// resumeMemoryChecks must follow thaw.
func (s *Sandbox) resumeMemoryChecks() {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	if s.deferredMemoryCheck > 0 {
		s.memoryTimer.Reset(s.deferredMemoryCheck)
		s.deferredMemoryCheck = 0
	}
}

func (s *Sandbox) checkMemory() {
	if s.measureMemory() {
		s.session.ReportExit(s.newOutOfMemoryError())
		s.fail(errKilled)
	}
}

// measureMemory schedules the next check for the earliest time at which the sandbox could reach its limit.
func (s *Sandbox) measureMemory() (isOverLimit bool) {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	if s.isCgroupReleased {
		return false
	}
	anonymousBytes, sharedBytes := s.cgroup.GetUnreclaimableBytes()
	freeBytes := int64(s.memoryMB)<<20 - anonymousBytes - max(0, sharedBytes-launcher.TemporaryBytes)
	interval := min(max(time.Duration(freeBytes/maxGrowthBytesPerMs)*time.Millisecond, minMemoryCheckInterval), maxMemoryCheckInterval)
	if s.isFreezeRequested() {
		s.deferredMemoryCheck = interval
	} else {
		s.memoryTimer.Reset(interval)
	}
	return freeBytes < 0
}

func (s *Sandbox) isFreezeRequested() bool {
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	return s.freezer.cancel != nil
}

func (s *Sandbox) newOutOfMemoryError() error {
	return fmt.Errorf("out of memory: the limit is %d MB", s.memoryMB)
}
