package checkpoint

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

// aws-lambda-go does not report when it calls the handler, and on a cold host it waits for pages after it has read
// the event. The checkpoint therefore routes the client's last calls before the handler through a probe, which
// stores the time. A breakpoint would make each start wait for the host. See journal/first-second.md.

const (
	goClientPackage = "github.com/aws/aws-lambda-go/lambda."
	// The client wraps every handler in a closure of goWrapperParent. One decodes the event and uses reflection.
	goWrapperParent = goClientPackage + "reflectHandler"
	// probeSpace runs only when the program starts. Go neither preempts a thread in it nor unwinds past it.
	probeSpace = "runtime.rt0_go"

	callOpcode, jumpOpcode, branchBytes = 0xe8, 0xe9, 5
	// exitCode is "mov eax, SYS_exit_group; syscall".
	exitCode = 0x050f_000000e7_b8
)

// probeCode calls clock_gettime(CLOCK_REALTIME, stub.EntryTimeAddress) and keeps every register.
var probeCode = slices.Concat(
	[]byte{0x50, 0x51, 0x57, 0x56, 0x41, 0x53},                            // push rax, rcx, rdi, rsi, r11
	[]byte{0xb8, unix.SYS_CLOCK_GETTIME, 0, 0, 0, 0x31, 0xff},             // mov eax, SYS_clock_gettime; xor edi, edi
	binary.LittleEndian.AppendUint32([]byte{0xbe}, stub.EntryTimeAddress), // mov esi, stub.EntryTimeAddress
	syscallInstruction,
	[]byte{0x41, 0x5b, 0x5e, 0x5f, 0x59, 0x58}, // pop r11, rsi, rdi, rcx, rax
)

// directCall is a CALL instruction.
type directCall struct{ address, target uint64 }

// probeGoClient changes nothing in a program whose client has another structure.
func (c *capture) probeGoClient() error {
	program := c.goProgram
	var calls []directCall
	gates := []uint64{program.FindFunction("runtime.reflectcall").Address}
	for _, wrapper := range program.ListClosures(goWrapperParent) {
		reflectCalls := c.findCalls(wrapper, "reflect.Value.Call", "reflect.Value.call")
		if calls = append(calls, reflectCalls...); len(reflectCalls) == 0 {
			gates = append(gates, wrapper.Address)
		}
	}
	wrapperCalls := c.findCalls(program.FindFunction(goClientPackage+"handleInvoke"), goClientPackage+"callBytesHandlerFunc")
	if len(calls) == 0 || len(wrapperCalls) == 0 || gates[0] == 0 {
		return nil
	}
	c.process.HandlerGates, calls = gates, append(calls, wrapperCalls...)
	space, probeBytes := program.FindFunction(probeSpace), uint64(len(probeCode)+branchBytes)
	if c.process.RecordsEntryTime = uint64(len(calls))*probeBytes <= space.Length; !c.process.RecordsEntryTime {
		return nil
	}
	var err error
	for index, call := range calls {
		probe := space.Address + uint64(index)*probeBytes
		err = errors.Join(err, c.writeValue(probe, probeCode),
			c.writeBranch(jumpOpcode, probe+uint64(len(probeCode)), call.target), c.writeBranch(callOpcode, call.address, probe))
	}
	return err
}

// findCalls returns the calls in caller of the named functions.
func (c *capture) findCalls(caller entropy.Span, names ...string) (calls []directCall) {
	const maxCodeBytes = 64 << 10
	code := make([]byte, min(caller.Length, maxCodeBytes))
	_ = c.readValue(caller.Address, code) // zeros hold no call
	for _, name := range names {
		target := c.goProgram.FindFunction(name).Address
		for offset := range len(code) - branchBytes {
			if address := caller.Address + uint64(offset); slices.Equal(code[offset:offset+branchBytes], encodeBranch(callOpcode, address, target)) {
				calls = append(calls, directCall{address, target})
			}
		}
	}
	return calls
}

func encodeBranch(opcode byte, address, target uint64) []byte {
	return binary.LittleEndian.AppendUint32([]byte{opcode}, uint32(target-address-branchBytes))
}

func (c *capture) writeBranch(opcode byte, address, target uint64) error {
	return c.writeValue(address, encodeBranch(opcode, address, target))
}

// ReadEntryTime returns when the copy with this process ID last called its handler. The function controls the value.
func ReadEntryTime(pid int) time.Time {
	var timespec [16]byte
	// The stub's page is no page of the snapshot, so the read does not wait. After an exit, the time is 1970.
	_, _ = tracee.Memory(pid).ReadAt(timespec[:], stub.EntryTimeAddress)
	return time.Unix(int64(binary.LittleEndian.Uint64(timespec[:])), int64(binary.LittleEndian.Uint64(timespec[8:])))
}

// ExitAt makes copies exit when they call the function at address.
func (p *Process) ExitAt(address uint64) {
	p.patches = append(p.patches, wordPatch{address, exitCode, unix.PROT_READ | unix.PROT_EXEC})
}
