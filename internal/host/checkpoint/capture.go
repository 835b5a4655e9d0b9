package checkpoint

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/goentropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

// coarseClockLag bounds how far the coarse clocks trail the precise ones.
const coarseClockLag = 10 * time.Millisecond

// Target is a process to capture.
type Target struct {
	// PID is a child of this process that leads its process group. It is alone
	// in its PID namespace, apart from that namespace's init.
	PID int
	// RuntimeAPIClient is the process's address on the connection that holds
	// its unanswered request.
	RuntimeAPIClient *net.TCPAddr
	// LogInode identifies the pipe that carries the process's output.
	LogInode uint64
	// Metadata is stored as Process.Metadata.
	Metadata json.RawMessage
	// Entropy has observed the process since its start.
	Entropy *goentropy.Tracker
}

// capture is the state of one call to Capture.
type capture struct {
	ctx     context.Context
	target  Target
	process Process

	threads        []*tracee.Thread // the main thread first
	memory         *os.File         // /proc/PID/mem
	areas          []area
	syscallAddress uint64 // a SYSCALL instruction in the process
	scratchAddress uint64 // a page for the results of injected calls
	data           *dataFiles
	temporaryPaths map[fileID]string
}

// Capture writes a checkpoint of target into directory and kills the process.
// State that cannot be restored gives an *UnsupportedError.
func Capture(ctx context.Context, tracer *tracee.Tracer, target Target, directory string) (*Process, error) {
	c := &capture{
		ctx: ctx, target: target, data: &dataFiles{directory: directory},
		process:        Process{Version: formatVersion, Metadata: target.Metadata},
		temporaryPaths: map[fileID]string{},
	}
	err := c.captureAll(tracer)
	c.process.DataFileCount = len(c.data.files)
	if err = errors.Join(err, c.data.close()); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(c.process)
	if err != nil {
		return nil, err
	}
	return &c.process, os.WriteFile(filepath.Join(directory, DescriptionFile), encoded, 0o644)
}

func (c *capture) captureAll(tracer *tracee.Tracer) (err error) {
	// Capturing drains pipes and overwrites registers.
	defer func() { _ = unix.Kill(c.target.PID, unix.SIGKILL) }()
	if err := c.stopThreads(tracer); err != nil {
		return fmt.Errorf("stop threads: %w", err)
	}
	if c.memory, err = os.OpenFile(c.procPath("mem"), os.O_RDWR, 0); err != nil {
		return err
	}
	defer c.memory.Close()
	for _, step := range []struct {
		subject string
		run     func() error
	}{
		{"subprocesses", c.rejectSubprocesses},
		{"memory areas", c.readAreas},
		{"threads", c.captureThreads},
		{"signal actions", c.captureSignalActions},
		{"timers", c.captureTimers},
		{"/tmp", c.captureTemporaryDirectory},
		{"descriptors", c.captureFiles},
		{"attributes", c.captureAttributes},
		{"memory layout", c.captureLayout},
		{"Go runtime state", c.prepareGoRuntime},
		{"Go generators", c.prepareGoGenerators},
		{"Ruby runtime state", c.findRubyOwnerFields},
		{"memory", c.captureMemory},
	} {
		if err := step.run(); err != nil {
			return fmt.Errorf("capture %s: %w", step.subject, err)
		}
	}
	return nil
}

func (c *capture) rejectSubprocesses() error {
	entries, err := os.ReadDir(c.procPath("root/proc"))
	if err != nil {
		return err
	}
	self, err := readFields(c.procPath("status"))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || pid == 1 || pid == self.getLastNumber("NSpid") {
			continue
		}
		status, err := readFields(c.procPath("root/proc", entry.Name(), "status"))
		if err == nil && !strings.HasPrefix(status.getText("State"), "Z") {
			return newUnsupportedError("subprocess %d (%s), which is still running: wait for it during initialization, or start it in the handler",
				pid, status.getText("Name"))
		}
	}
	return nil
}

var restoredLimits = []int{
	unix.RLIMIT_CPU, unix.RLIMIT_FSIZE, unix.RLIMIT_STACK, unix.RLIMIT_NOFILE, unix.RLIMIT_AS,
}

func (c *capture) captureAttributes() error {
	p := &c.process
	status, err := readFields(c.procPath("status"))
	if err != nil {
		return err
	}
	if status.getLastNumber("Seccomp_filters") > countInheritedFilters() {
		return newUnsupportedError("a seccomp filter that the function installed")
	}
	p.Umask, p.PendingSignals = status.getNumber("Umask", 8), status.getNumber("ShdPnd", 16)
	if p.Executable, err = c.resolvePath(c.procPath("exe")); err != nil {
		return err
	}
	if p.WorkingDirectory, err = c.resolvePath(c.procPath("cwd")); err != nil {
		return err
	}
	p.Limits = map[int]unix.Rlimit{}
	for _, resource := range restoredLimits {
		var limit unix.Rlimit
		if err := c.query(c.threads[0], &limit, unix.SYS_GETRLIMIT, uint64(resource), c.scratchAddress); err != nil {
			return err
		}
		p.Limits[resource] = limit
	}
	var monotonic, bootTime unix.Timespec
	err = errors.Join(
		c.query(c.threads[0], &monotonic, unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, c.scratchAddress),
		c.query(c.threads[0], &bootTime, unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, c.scratchAddress))
	p.Clocks = Clocks{time.Duration(monotonic.Nano()) + coarseClockLag, time.Duration(bootTime.Nano()) + coarseClockLag}
	return err
}

// countInheritedFilters returns this process's seccomp filters plus the sandbox's.
func countInheritedFilters() int {
	status, _ := readFields("/proc/self/status")
	return status.getLastNumber("Seccomp_filters") + 1
}

func (c *capture) captureLayout() error {
	stat, err := readStat(c.procPath("stat"))
	if err != nil {
		return err
	}
	field := func(number int) uint64 {
		value, _ := strconv.ParseUint(stat[number], 10, 64)
		return value
	}
	heapEnd, err := c.threads[0].Syscall(c.syscallAddress, unix.SYS_BRK, 0)
	if err != nil {
		return err
	}
	c.process.Layout = Layout{
		field(26), field(27), field(45), field(46), field(47), heapEnd, field(28), field(48), field(49), field(50), field(51),
	}
	c.process.AuxVector, err = os.ReadFile(c.procPath("auxv"))
	return err
}
