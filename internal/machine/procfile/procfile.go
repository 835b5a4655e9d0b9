// Package procfile reads and writes the files of /proc and of cgroups. prometheus/procfs lacks the fields that
// checkpoints need, and an os.File costs five more system calls for each file, which starts would pay.
package procfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Path returns the path of a file of the process or thread id.
func Path(id int, elements ...string) string {
	return filepath.Join(append([]string{"/proc", strconv.Itoa(id)}, elements...)...)
}

// openFile repeats a call that a signal has interrupted. Files of /proc and of cgroups return EINTR even with SA_RESTART.
func openFile(path string, accessMode int) (descriptor int, err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		descriptor, err = unix.Open(path, accessMode|unix.O_CLOEXEC, 0)
	}
	return descriptor, err
}

// readAll calls read, which has the signature of read(2), until it returns no data.
func readAll(path string, read func(descriptor int, buffer []byte) (int, error)) (content []byte, err error) {
	const minReadBytes = 512
	descriptor, err := openFile(path, unix.O_RDONLY)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	for {
		content = slices.Grow(content, minReadBytes)
		byteCount, err := read(descriptor, content[len(content):cap(content)])
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return nil, &fs.PathError{Op: "read", Path: path, Err: err}
		} else if byteCount == 0 {
			return content, nil
		}
		content = content[:len(content)+byteCount]
	}
}

// Read returns the contents of a file.
func Read(path string) (string, error) {
	content, err := readAll(path, unix.Read)
	return string(content), err
}

// ReadHead returns the beginning of a file that one read delivers into buffer, or nothing after an error.
func ReadHead(path string, buffer []byte) []byte {
	descriptor, err := openFile(path, unix.O_RDONLY)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	var byteCount int
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		byteCount, err = unix.Read(descriptor, buffer)
	}
	return buffer[:max(byteCount, 0)]
}

// Write passes text to an existing file in one system call.
func Write(path, text string) error {
	descriptor, err := openFile(path, unix.O_WRONLY)
	if err == nil {
		// A write to a cgroup's memory limit fails while a signal is pending, even one with SA_RESTART.
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Write(descriptor, []byte(text))
		}
		unix.Close(descriptor)
	}
	if err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: err}
	}
	return nil
}

// ListNumbers returns the entries of a directory whose names are numbers: descriptors and processes in ascending
// order, and threads from the leader to the newest.
func ListNumbers(directory string) (numbers []int, err error) {
	entries, err := readAll(directory, unix.Getdents)
	_, _, names := unix.ParseDirent(entries, -1, nil)
	for _, name := range names {
		if number, err := strconv.Atoi(name); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// IsGone reports that a file could not be read because its process has been reaped.
func IsGone(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) }

// Fields are the "name: value" lines of a file. A name may repeat, and a missing one reads as empty or 0.
type Fields map[string][]string

// ReadFields returns no fields with an error.
func ReadFields(path string) (Fields, error) {
	text, err := Read(path)
	parsed := Fields{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(line, ":")
		name = strings.TrimSpace(name)
		parsed[name] = append(parsed[name], strings.TrimSpace(value))
	}
	return parsed, err
}

// GetText returns the first value of a field.
func (f Fields) GetText(name string) string {
	if len(f[name]) == 0 {
		return ""
	}
	return f[name][0]
}

// GetNumber parses the first value of a field.
func (f Fields) GetNumber(name string, base int) uint64 {
	number, _ := strconv.ParseUint(f.GetText(name), base, 64)
	return number
}

// GetInnermostID returns the last of the IDs that a field such as NSpid has for nested PID namespaces.
func (f Fields) GetInnermostID(name string) int {
	value := f.GetText(name)
	number, _ := strconv.Atoi(value[strings.LastIndexByte(value, '\t')+1:])
	return number
}

// Indexes of the result of ReadStat.
const (
	StatName, StatState, StatParent, StatNice, StatThreadCount = 2, 3, 4, 19, 20
	StatFlags, StatPolicy, StatExitStatus                      = 9, 41, 52
)

// ReadStat returns the fields of a stat file, indexed by their numbers in proc_pid_stat(5), from StatName on.
func ReadStat(path string) ([]string, error) {
	text, err := Read(path)
	if err != nil {
		return nil, err
	}
	_, afterID, _ := strings.Cut(text, " ")
	nameBytes := strings.LastIndexByte(afterID, ')') + 1
	stat := append([]string{StatName: afterID[:nameBytes]}, strings.Fields(afterID[nameBytes:])...)
	if len(stat) <= StatExitStatus {
		return nil, fmt.Errorf("%s has only %d fields", path, len(stat)-1)
	}
	return stat, nil
}

// ReadThreadStat is ReadStat for one thread. A process's file would visit all its threads.
func ReadThreadStat(tid int) ([]string, error) {
	return ReadStat(Path(tid, "task", strconv.Itoa(tid), "stat"))
}

// ReadState returns the letter of a thread's state, which is X if the thread is gone.
func ReadState(tid int) string {
	// The buffer holds the ID, the name in parentheses and the state. No later field has a parenthesis.
	id := strconv.Itoa(tid)
	head := ReadHead("/proc/"+id+"/task/"+id+"/stat", make([]byte, 128))
	if index := bytes.LastIndexByte(head, ')'); index >= 0 && index+2 < len(head) {
		return string(head[index+2 : index+3])
	}
	return "X"
}

// Keys of the auxiliary vector.
const (
	AuxLinkerAddress = 7 // AT_BASE
	AuxEntryPoint    = 9 // AT_ENTRY
)

// GetAuxValue returns a value from the contents of an auxv file, or 0.
func GetAuxValue(vector []byte, key uint64) uint64 {
	for entry := range slices.Chunk(vector, 16) {
		if len(entry) == 16 && binary.LittleEndian.Uint64(entry) == key {
			return binary.LittleEndian.Uint64(entry[8:])
		}
	}
	return 0
}
