package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const kcmpFile = 0 // KCMP_FILE

// openFile is an open file description of the process.
type openFile struct {
	End
	number int    // the lowest descriptor
	local  int    // a duplicate in this process
	link   string // as in /proc/PID/fd
	stat   unix.Stat_t
	info   procfile.Fields
}

func (f *openFile) newUnsupportedError(reason string) error {
	return newUnsupportedError("descriptor %d (%s): %s", f.number, f.link, reason)
}

// poll returns the events that are ready now.
func (f *openFile) poll(events int16) (int16, error) {
	for {
		state := []unix.PollFd{{Fd: int32(f.local), Events: events}}
		if _, err := unix.Poll(state, 0); !errors.Is(err, unix.EINTR) {
			return state[0].Revents, os.NewSyscallError("poll", err)
		}
	}
}

func (c *capture) captureFiles() error {
	files, err := c.listOpenFiles()
	defer func() {
		for _, file := range files {
			unix.Close(file.local)
		}
	}()
	if err != nil {
		return err
	}
	var pipes, connectedSockets []*openFile
	for _, file := range files {
		if err := rejectSignalDrivenIO(file); err != nil {
			return err
		}
		saved := File{Ends: []End{file.End}}
		switch {
		case strings.HasPrefix(file.link, "pipe:") && file.stat.Ino == c.target.LogInode:
			saved.Kind = KindLog
		case strings.HasPrefix(file.link, "pipe:"):
			pipes = append(pipes, file)
			continue
		case strings.HasPrefix(file.link, "socket:") && c.isRuntimeAPI(file):
			saved.Kind = KindRuntimeAPI
		case strings.HasPrefix(file.link, "socket:") && hasPeer(file):
			connectedSockets = append(connectedSockets, file)
			continue
		case strings.HasPrefix(file.link, "socket:"):
			err = c.describeSocket(file, &saved)
		case strings.HasPrefix(file.link, "anon_inode:"):
			err = describeAnonymousInode(file, files, &saved)
		default:
			err = c.describePath(file, &saved)
		}
		if err != nil {
			return err
		}
		c.process.Files = append(c.process.Files, saved)
	}
	return errors.Join(c.capturePipes(pipes), c.captureConnectedSockets(connectedSockets))
}

// listOpenFiles groups the descriptors by description. The caller closes the
// local duplicates, after an error too.
func (c *capture) listOpenFiles() (files []*openFile, err error) {
	numbers, err := procfile.ListNumbers(c.procPath("fd"))
	if err != nil {
		return nil, err
	}
	pidfd, err := unix.PidfdOpen(c.target.PID, 0)
	if err != nil {
		return nil, fmt.Errorf("open pidfd: %w", err)
	}
	defer unix.Close(pidfd)
	for _, number := range numbers {
		file := &openFile{number: number}
		if file.info, err = procfile.ReadFields(c.procPath("fdinfo", strconv.Itoa(number))); err != nil {
			return files, err
		}
		if file.link, err = os.Readlink(c.procPath("fd", strconv.Itoa(number))); err != nil {
			return files, err
		}
		flags := file.info.GetNumber("flags", 8)
		descriptor := Descriptor{Number: uint64(number), CloseOnExec: flags&unix.O_CLOEXEC != 0}
		if original, err := c.findDuplicate(file, files); err != nil {
			return files, err
		} else if original != nil {
			original.Descriptors = append(original.Descriptors, descriptor)
			continue
		}
		file.End = End{Flags: flags &^ unix.O_CLOEXEC, Descriptors: []Descriptor{descriptor}}
		if file.local, err = unix.PidfdGetfd(pidfd, number, 0); err != nil {
			return files, fmt.Errorf("duplicate descriptor %d: %w", number, err)
		}
		files = append(files, file)
		if err := unix.Fstat(file.local, &file.stat); err != nil {
			return files, fmt.Errorf("stat descriptor %d: %w", number, err)
		}
	}
	return files, nil
}

// findDuplicate returns the one of files that has the description of file, or nil.
func (c *capture) findDuplicate(file *openFile, files []*openFile) (*openFile, error) {
	for _, other := range files {
		if other.link != file.link {
			continue
		}
		if isSame, err := isSameObject(c.target.PID, c.target.PID, kcmpFile, file.number, other.number); isSame || err != nil {
			return other, err
		}
	}
	return nil, nil
}

func rejectSignalDrivenIO(file *openFile) error {
	if file.Flags&unix.O_PATH != 0 {
		return nil
	}
	owner, err := unix.FcntlInt(uintptr(file.local), unix.F_GETOWN, 0)
	if owner != 0 || err != nil || file.Flags&unix.O_ASYNC != 0 { // a process group's negative ID reads as an error
		return file.newUnsupportedError("signal-driven I/O (O_ASYNC, F_SETOWN or F_NOTIFY) is not supported")
	}
	return nil
}

// describeDirectoryPosition accepts the start and the end, because offsets are specific to a file system.
func describeDirectoryPosition(file *openFile, saved *File) error {
	if saved.Value == 0 {
		return nil
	}
	byteCount, err := unix.Getdents(file.local, make([]byte, stub.PageSize))
	if byteCount > 0 {
		return file.newUnsupportedError("the directory has been read in part; finish or close the listing")
	}
	saved.Value, saved.IsExhausted = 0, true
	if errors.Is(err, unix.ENOENT) { // it has been removed
		saved.IsExhausted, err = false, nil
	}
	return err
}

func (c *capture) describePath(file *openFile, saved *File) (err error) {
	saved.Kind, saved.Value = KindPath, file.info.GetNumber("pos", 10)
	switch translated := c.process.translatePath(file.link); {
	case strings.HasPrefix(translated, "/proc/self/task/"):
		return file.newUnsupportedError("files of other threads are not supported")
	case file.stat.Mode&unix.S_IFMT == unix.S_IFIFO:
		return file.newUnsupportedError("named pipes are not supported")
	case file.stat.Mode&unix.S_IFMT == unix.S_IFDIR:
		if err := describeDirectoryPosition(file, saved); err != nil {
			return err
		}
	}
	for _, line := range file.info["lock"] {
		lock, isSupported := parseLock(line)
		if !isSupported {
			return file.newUnsupportedError("leases are not supported")
		}
		saved.Locks = append(saved.Locks, lock)
	}
	saved.Path, err = c.resolvePath(c.procPath("fd", strconv.Itoa(file.number)))
	if err == nil && !isTemporary(saved.Path) && slices.ContainsFunc(saved.Locks, func(lock Lock) bool { return lock.IsExclusive }) {
		return file.newUnsupportedError("copies share this file, so they cannot all hold its exclusive lock; lock a file in /tmp")
	}
	return err
}

// parseLock reads a line such as "1: POSIX ADVISORY WRITE 2 00:2a:7 0 EOF".
func parseLock(line string) (lock Lock, isSupported bool) {
	words := strings.Fields(line)
	if len(words) != 8 {
		return Lock{}, false
	}
	lock.Command, isSupported = map[string]uint64{"FLOCK": 0, "POSIX": unix.F_SETLK, "OFDLCK": unix.F_OFD_SETLK}[words[1]]
	lock.IsExclusive = words[3] == "WRITE"
	lock.Start, _ = strconv.ParseInt(words[6], 10, 64)
	if last, err := strconv.ParseInt(words[7], 10, 64); err == nil {
		lock.Length = last - lock.Start + 1
	}
	return lock, isSupported
}

func describeAnonymousInode(file *openFile, all []*openFile, saved *File) error {
	switch strings.TrimPrefix(file.link, "anon_inode:") {
	case "[eventfd]":
		saved.Kind, saved.Value = KindEventFD, file.info.GetNumber("eventfd-count", 16)
		isSemaphore, err := probeSemaphore(file.local)
		if err != nil {
			return fmt.Errorf("probe eventfd %d: %w", file.number, err)
		} else if isSemaphore {
			saved.Options = unix.EFD_SEMAPHORE
		}
	case "[signalfd]":
		saved.Kind, saved.Value = KindSignalFD, file.info.GetNumber("sigmask", 16)
	case "[timerfd]":
		saved.Kind, saved.Value, saved.Timer = KindTimerFD, file.info.GetNumber("clockid", 10), &unix.ItimerSpec{}
		if err := unix.TimerfdGettime(file.local, saved.Timer); err != nil {
			return fmt.Errorf("read timerfd %d: %w", file.number, err)
		}
		events, err := file.poll(unix.POLLIN)
		if events != 0 {
			saved.Timer.Value = unix.Timespec{Nsec: 1}
		}
		return err
	case "[eventpoll]":
		return describeEpoll(file, all, saved)
	default:
		return file.newUnsupportedError("this type is not supported; open it in the handler or in an after-restore hook")
	}
	return nil
}

// probeSemaphore changes the counter of an eventfd. Before Linux 6.5, procfs does not show EFD_SEMAPHORE.
func probeSemaphore(descriptor int) (bool, error) {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return false, err
	}
	counter := binary.LittleEndian.AppendUint64(nil, 2)
	if _, err := unix.Write(descriptor, counter); err != nil && !errors.Is(err, unix.EAGAIN) { // or it is far above 2
		return false, err
	}
	_, err := unix.Read(descriptor, counter)
	return binary.LittleEndian.Uint64(counter) == 1, err
}

func describeEpoll(file *openFile, all []*openFile, saved *File) error {
	saved.Kind = KindEpoll
	for _, line := range file.info["tfd"] {
		var watch Watch
		var position, inode uint64
		_, err := fmt.Sscanf(line, "%d events: %x data: %x pos:%d ino:%x", &watch.Descriptor, &watch.Events, &watch.Data, &position, &inode)
		if err != nil {
			return fmt.Errorf("parse epoll member %q: %w", line, err)
		}
		isWatched := func(descriptor Descriptor) bool { return descriptor.Number == watch.Descriptor }
		if !slices.ContainsFunc(all, func(f *openFile) bool { return f.stat.Ino == inode && slices.ContainsFunc(f.Descriptors, isWatched) }) {
			return file.newUnsupportedError(fmt.Sprintf("it watches descriptor %d, which has been closed", watch.Descriptor))
		}
		saved.Watches = append(saved.Watches, watch)
	}
	return nil
}

func (c *capture) capturePipes(ends []*openFile) error {
	indexes := map[uint64]int{}
	for _, end := range ends {
		if end.Flags&unix.O_ACCMODE == unix.O_RDWR || end.Flags&unix.O_DIRECT != 0 {
			return end.newUnsupportedError("bidirectional and packet pipes are not supported")
		}
		if _, isKnown := indexes[end.stat.Ino]; !isKnown {
			size, err := unix.FcntlInt(uintptr(end.local), unix.F_GETPIPE_SZ, 0)
			if err != nil {
				return fmt.Errorf("read the size of pipe %d: %w", end.number, err)
			}
			indexes[end.stat.Ino] = len(c.process.Files)
			c.process.Files = append(c.process.Files, File{Kind: KindPipe, Ends: make([]End, 2), Value: uint64(size)})
		}
		pipe := &c.process.Files[indexes[end.stat.Ino]]
		saved := &pipe.Ends[end.Flags&unix.O_ACCMODE]
		saved.Flags, saved.Descriptors = end.Flags, append(saved.Descriptors, end.Descriptors...)
		if end.Flags&unix.O_ACCMODE == unix.O_RDONLY {
			if err := unix.SetNonblock(end.local, true); err != nil {
				return err
			}
			unread := make([]byte, pipe.Value)
			if byteCount, err := unix.Read(end.local, unread); byteCount > 0 {
				saved.Unread = [][]byte{unread[:byteCount]}
			} else if err != nil && !errors.Is(err, unix.EAGAIN) {
				return fmt.Errorf("read pipe %d: %w", end.number, err)
			}
		}
	}
	return nil
}
