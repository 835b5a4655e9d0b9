package checkpoint

import (
	"encoding/binary"
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// A Go program parses the system's certificate authorities at its first TLS handshake, which would be in every copy. So a
// breakpoint at main.main makes it call crypto/x509.systemRootsPool first. Neither function has arguments, and the call
// returns to the first instruction of main.main, where the runtime can unwind the stack. See journal/first-invocation.md.

const breakpointOpcode = 0xcc

var (
	// harmlessEnvironmentWriter matches the standard library's wrappers, and the client that sets the trace ID.
	harmlessEnvironmentWriter = regexp.MustCompile(`^(os\.|syscall\.|github\.com/aws/aws-lambda-go/)`)
	// changeableRootsVariable matches a list with a path that is relative or writable.
	changeableRootsVariable = regexp.MustCompile(`^SSL_CERT_(FILE|DIR)=(.*:)?([^/]|/(tmp|dev|proc)\b)`)
)

// goRootsCall is the pending call. Its zero value is none.
type goRootsCall struct {
	mainAddress, loaderAddress uint64
	replacedCode               []byte
}

// prepareGoRootsCall sets the breakpoint in a thread that has just executed program, which may be nil. It does nothing
// if the program could select other authorities before its first handshake.
func prepareGoRootsCall(thread *tracee.Thread, program *entropy.GoProgram) goRootsCall {
	if program == nil {
		return goRootsCall{}
	}
	call := goRootsCall{program.FindFunction("main.main").Address, program.FindFunction("crypto/x509.systemRootsPool").Address, make([]byte, 1)}
	environment, err := os.ReadFile(procfile.Path(thread.ID, "environ"))
	if err != nil || call.mainAddress == 0 || call.loaderAddress == 0 || slices.ContainsFunc(strings.Split(string(environment), "\x00"), changeableRootsVariable.MatchString) {
		return goRootsCall{}
	}
	writers := program.ListCallers(tracee.Memory(thread.ID), "os.Setenv", "os.Unsetenv", "os.Clearenv", "syscall.Setenv", "syscall.Unsetenv", "syscall.Clearenv")
	if len(slices.DeleteFunc(writers, harmlessEnvironmentWriter.MatchString)) > 0 {
		return goRootsCall{}
	}
	if _, err := unix.PtracePeekText(thread.ID, uintptr(call.mainAddress), call.replacedCode); err != nil {
		return goRootsCall{}
	}
	if _, err := unix.PtracePokeText(thread.ID, uintptr(call.mainAddress), []byte{breakpointOpcode}); err != nil {
		return goRootsCall{}
	}
	return call
}

// handleTrap continues thread if it has stopped at the breakpoint.
func (c *goRootsCall) handleTrap(thread *tracee.Thread) (isHandled bool, _ error) {
	registers, err := thread.GetRegisters()
	if err != nil || c.mainAddress == 0 || registers.Rip != c.mainAddress+1 {
		return false, err
	}
	registers.Rip, registers.Rsp = c.loaderAddress, registers.Rsp-8
	_, codeErr := unix.PtracePokeText(thread.ID, uintptr(c.mainAddress), c.replacedCode)
	_, stackErr := unix.PtracePokeData(thread.ID, uintptr(registers.Rsp), binary.LittleEndian.AppendUint64(nil, c.mainAddress))
	*c = goRootsCall{}
	return true, errors.Join(codeErr, stackErr, thread.SetRegisters(registers), thread.Continue(0))
}
