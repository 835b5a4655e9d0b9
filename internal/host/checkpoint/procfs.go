package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

func (c *capture) procPath(elements ...string) string {
	return filepath.Join(append([]string{"/proc", strconv.Itoa(c.target.PID)}, elements...)...)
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

// isProcessGone reports that a procfs file could not be read because its process has been reaped.
func isProcessGone(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) }

// fields are the "name: value" lines of a procfs file. A name may repeat.
type fields map[string][]string

func readFields(path string) (fields, error) {
	text, err := os.ReadFile(path)
	parsed := fields{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(line, ":")
		parsed[name] = append(parsed[name], strings.TrimSpace(value))
	}
	return parsed, err
}

func (f fields) getText(name string) string {
	if len(f[name]) == 0 {
		return ""
	}
	return f[name][0]
}

func (f fields) getNumber(name string, base int) uint64 {
	number, _ := strconv.ParseUint(f.getText(name), base, 64)
	return number
}

// getLastNumber returns the last of a field's tab-separated decimal numbers.
func (f fields) getLastNumber(name string) int {
	value := f.getText(name)
	number, _ := strconv.Atoi(value[strings.LastIndexByte(value, '\t')+1:])
	return number
}

// readStat returns the fields of a stat file, indexed by their numbers in
// proc_pid_stat(5), from 2 on.
func readStat(path string) ([]string, error) {
	const lastFieldUsed = 52
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	_, afterID, _ := strings.Cut(string(text), " ")
	nameBytes := strings.LastIndexByte(afterID, ')') + 1
	stat := append([]string{2: afterID[:nameBytes]}, strings.Fields(afterID[nameBytes:])...)
	if len(stat) <= lastFieldUsed {
		return nil, fmt.Errorf("%s has only %d fields", path, len(stat)-1)
	}
	return stat, nil
}

// listNumbers returns the entries of a directory whose names are all numbers.
func listNumbers(directory string) ([]int, error) {
	entries, err := os.ReadDir(directory)
	numbers := make([]int, len(entries))
	for i, entry := range entries {
		numbers[i], _ = strconv.Atoi(entry.Name())
	}
	slices.Sort(numbers)
	return numbers, err
}
