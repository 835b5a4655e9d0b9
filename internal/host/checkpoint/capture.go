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
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// coarseClockLag bounds how far the coarse clocks trail the precise ones.
const coarseClockLag = 10 * time.Millisecond

// Target is a process to capture.
type Target struct {
	// HasBootstrap is as in an entropy.StoppedProcess.
	HasBootstrap bool
	// GeneratorStates is memory that the process has asked each copy to fill with random bytes.
	GeneratorStates []entropy.Span
	// Reference has the Process.Fingerprints of the first initialization. It is nil unless this is the second.
	Reference []string

	// PID is a child of this process that leads its process group. It is alone
	// in its PID namespace, apart from that namespace's init.
	PID int
	// RuntimeAPIClient is the process's address on the connection that holds
	// its unanswered request.
	RuntimeAPIClient *net.TCPAddr
	// RuntimeAPIServer is its peer. A connection to another server can have the same local address.
	RuntimeAPIServer *net.TCPAddr
	// HasDotnetClient is set if AWS's .NET runtime client has sent that request.
	HasDotnetClient bool
	// IsEarly is set if the process is in the middle of its initialization, and HasEgress if it may reach a server.
	IsEarly, HasEgress bool
	// HasSentDatagrams reports whether the process has sent a datagram to a server from localPort.
	HasSentDatagrams func(localPort uint16) bool
	// LogInode identifies the pipe that carries the process's output.
	LogInode uint64
	// InitialLimits are those that the host gave the process.
	InitialLimits Limits
	// Metadata is stored as Process.Metadata.
	Metadata json.RawMessage
}

// capture is the state of one call to Capture.
type capture struct {
	ctx     context.Context
	target  Target
	mask    *CPUMask
	process Process

	threads        []*tracee.Thread   // the main thread first
	stoppedAt      time.Time          // when threads last ran
	memory         *os.File           // /proc/PID/mem
	goProgram      *entropy.GoProgram // nil for any other program
	areas          []area
	syscallAddress uint64 // a SYSCALL instruction in the process
	scratchAddress uint64 // a page for the results of injected calls
	data           *dataFiles
	temporaryPaths map[fileID]string
}

// Capture writes a checkpoint of target, which mask traces, into directory and kills the process.
// State that cannot be restored gives an *UnsupportedError.
func Capture(ctx context.Context, mask *CPUMask, target Target, directory string) (*Process, error) {
	c := &capture{
		ctx: ctx, target: target, mask: mask, data: &dataFiles{directory: directory},
		process:        Process{Version: formatVersion, Metadata: target.Metadata},
		temporaryPaths: map[fileID]string{},
	}
	err := c.captureAll()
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

func (c *capture) captureAll() (err error) {
	// Capturing drains pipes and overwrites registers.
	defer func() { _ = unix.Kill(c.target.PID, unix.SIGKILL) }()
	if c.process.AuxVector, err = os.ReadFile(c.procPath("auxv")); err != nil {
		return errors.Join(c.rejectExitedMainThread(), err)
	}
	if c.memory, err = os.OpenFile(c.procPath("mem"), os.O_RDWR, 0); err != nil {
		return errors.Join(c.rejectExitedMainThread(), err)
	}
	defer c.memory.Close()
	for _, step := range []struct {
		subject string
		run     func() error
	}{
		{"an idle process", c.waitForIdleProcess},
		{"stopped threads", c.stopThreads},
		{"dials of net/http", c.runIfGo(c.waitForGoDials)},
		{"idle HTTP connections", c.runIfGo(c.closeIdleHTTPConnections)},
		{"an idle Go collector", c.runIfGo(c.settleGoCollector)},
		{"the Go client", c.runIfGo(c.probeGoClient)},
		{"blocked transfers", c.installContinuations}, // maps memory
		{"subprocesses", c.captureSubprocesses},
		{"memory areas", c.readAreas},
		{"native generators", c.prepareNativeGenerators}, // precedes the steps that write files
		{"pooled connections", c.runIfGo(c.reportGoConnections)},
		{"threads", c.captureThreads},
		{"threads that need their process ID", c.rejectZeroMQContext},
		{"signal actions", c.captureSignalActions},
		{"timers", c.captureTimers},
		{"/tmp", c.captureTemporaryDirectory},
		{"descriptors", c.captureFiles},
		{"attributes", c.captureAttributes},
		{"clocks", c.captureClocks},
		{"resource limits", c.captureLimits},
		{"process settings", c.captureProcessSettings},
		{"memory layout", c.captureLayout},
		{"Go runtime state", c.runIfGo(c.prepareGoRuntime)},
		{"Ruby runtime state", c.findRubyOwnerFields},
		{"Ruby's threads", c.rejectConcurrentRubyWorkers},
		{"the .NET client", c.postponeDotnetPollTimeout},
		{"loaded libraries", c.findLinkerFileIDs},
		{"SQLite connections", c.findSQLiteFileIDs},
		{"memory", c.captureMemory},
		{"open files of /tmp", c.findFileBarriers},
	} {
		if err := step.run(); err != nil {
			return fmt.Errorf("capture %s: %w", step.subject, err)
		}
	}
	return nil
}

// runIfGo returns a step that does nothing for another program.
func (c *capture) runIfGo(step func() error) func() error {
	return func() error {
		if c.goProgram = c.mask.Entropy.GoProgram; c.goProgram == nil {
			return nil
		}
		return step()
	}
}

func (c *capture) captureAttributes() (err error) {
	p := &c.process
	status, err := procfile.ReadFields(c.procPath("status"))
	if err != nil {
		return err
	}
	p.Umask, p.PendingSignals = status.GetNumber("Umask", 8), status.GetNumber("ShdPnd", 16)
	if p.SignalQueue, err = readSignalQueue(c.threads[0], unix.PTRACE_PEEKSIGINFO_SHARED, &p.PendingSignals); err != nil {
		return fmt.Errorf("read pending signals: %w", err)
	}
	if p.Executable, err = c.resolvePath(c.procPath("exe")); err != nil {
		return err
	}
	p.WorkingDirectory, err = c.resolvePath(c.procPath("cwd"))
	return err
}

// captureClocks follows the reading of timers, so that none fires early in a copy.
func (c *capture) captureClocks() error {
	stoppedTime := time.Since(c.stoppedAt)
	now := ReadClocks()
	c.process.CapturedAt = time.Now().Add(coarseClockLag).Round(0)
	c.process.StoppedTime = stoppedTime
	c.process.Clocks = Clocks{now.Monotonic + coarseClockLag, now.BootTime + coarseClockLag}
	return nil
}

func (c *capture) captureLayout() error {
	stat, err := procfile.ReadStat(c.procPath("stat"))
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
	return nil
}
