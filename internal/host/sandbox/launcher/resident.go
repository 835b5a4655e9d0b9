package launcher

import (
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// residentProgram is the part of the stub that no later program overwrites.
type residentProgram struct {
	program []byte
	receive uint64 // reads a program from fdControl and runs it
	init    uint64 // the loop of a sandbox's init process
}

var resident = buildResidentProgram()

func buildResidentProgram() residentProgram {
	p := stub.NewProgram(stub.ResidentAddress)
	p.SetReportDescriptor(fdControl)
	p.Call(unix.SYS_MMAP, stub.ProgramAddress, MaxProgramBytes, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED|unix.MAP_NORESERVE, stub.NoDescriptor, 0)
	p.Call(unix.SYS_WRITE, fdControl, stub.CodeAddress, 1)

	// The end of the stream fails the first read, which ends the process.
	readLength := p.Call(unix.SYS_RECVFROM, fdControl, 0, 8, unix.MSG_WAITALL)
	readLength.RequireResult(2)
	readProgram := p.Call(unix.SYS_RECVFROM, fdControl, stub.ProgramAddress, 0, unix.MSG_WAITALL)
	readProgram.RequireResult(2)
	readLength.SetArgument(1, readProgram.ArgumentAddress(2))
	p.Jump(stub.ProgramAddress)

	init := p.Nop()
	appendInit(p)
	return residentProgram{p.Bytes(), readLength.Address(), init.Address()}
}

// appendInit adds the loop of an init process. It shares the launcher's memory,
// so it reads nothing that it or another process writes.
func appendInit(p *stub.Program) {
	const forever, allProcesses = 1<<64 - 1, 1<<64 - 1
	p.SetCookie(0)
	p.SetReportDescriptor(stub.NoDescriptor)
	p.Call(unix.SYS_CLOSE_RANGE, 0, fdControl)
	p.Call(unix.SYS_CLOSE_RANGE, fdResumed+1, stub.LastDescriptor)
	loop := p.Nop()
	for _, phase := range []struct {
		event  int32
		signal unix.Signal
	}{{fdSuspended, unix.SIGSTOP}, {fdResumed, unix.SIGCONT}} {
		watched := p.Value([]unix.PollFd{{Fd: fdHostAlive}, {Fd: phase.event, Events: unix.POLLIN}})
		p.Call(unix.SYS_POLL, watched, 2, forever)
		p.Call(unix.SYS_POLL, watched, 1, 0).RequireResult(2) // exits once the host has
		p.Call(unix.SYS_KILL, allProcesses, uint64(phase.signal)).IgnoreFailure()
	}
	p.Jump(loop.Address())
}
