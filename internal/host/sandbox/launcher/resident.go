package launcher

import (
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// residentProgram is the part of the stub that no later program overwrites.
type residentProgram struct {
	program []byte
	receive uint64 // reads a program from fdControl and runs it
	init    uint64 // the program of a sandbox's init process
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

// appendInit adds the program of an init process, which lasts until the host has exited. It shares the launcher's
// memory, so it reads nothing that another process writes.
func appendInit(p *stub.Program) {
	p.SetCookie(0)
	p.SetReportDescriptor(stub.NoDescriptor)
	p.Call(unix.SYS_CLOSE_RANGE, 0, fdControl)
	p.Call(unix.SYS_CLOSE_RANGE, fdHostAlive+1, stub.LastDescriptor)
	p.Call(unix.SYS_READ, fdHostAlive, p.Words(0), 1)
	p.Call(unix.SYS_EXIT_GROUP)
}
