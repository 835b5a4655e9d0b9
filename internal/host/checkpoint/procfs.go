package checkpoint

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

func (c *capture) procPath(elements ...string) string {
	return procfile.Path(c.target.PID, elements...)
}

// query makes thread run a system call that writes to the scratch page, and
// decodes that page into result.
func (c *capture) query(thread *tracee.Thread, result any, number int, args ...uint64) error {
	if _, err := thread.Syscall(c.syscallAddress, number, args...); err != nil {
		return fmt.Errorf("inject system call %d: %w", number, err)
	}
	return c.readValue(c.scratchAddress, result)
}

// readValue decodes the process's memory at address into result.
func (c *capture) readValue(address uint64, result any) error {
	section := io.NewSectionReader(c.memory, int64(address), int64(binary.Size(result)))
	return binary.Read(section, binary.LittleEndian, result)
}

// writeValue encodes value into the process's memory at address.
func (c *capture) writeValue(address uint64, value any) error {
	return binary.Write(io.NewOffsetWriter(c.memory, int64(address)), binary.LittleEndian, value)
}
