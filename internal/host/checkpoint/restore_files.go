package checkpoint

import (
	"io"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

const (
	defaultPipeBytes = 64 << 10
	// creationFlags were consumed by the original open.
	creationFlags = unix.O_TMPFILE | unix.O_NOFOLLOW | unix.O_DIRECT
	// settableFlags can be changed with F_SETFL.
	settableFlags = unix.O_NONBLOCK | unix.O_APPEND
)

// fileRestorer rebuilds the descriptor table. Each file is created as
// descriptor 0, or 0 and 1, and duplicated to its final numbers. Until the end,
// descriptors above the final ones hold the Environment's and stand in for 0 and 1.
type fileRestorer struct{ *restorer }

// Offsets from firstSpare.
const (
	spareRuntimeAPI = 2 + iota // after the substitutes for 0 and 1
	spareLog
	spareReport
)

// moveEnvironmentDescriptors also grows the descriptor table, which waits for an RCU grace period once threads share it.
func (r *restorer) moveEnvironmentDescriptors() {
	r.firstSpare = ReservedDescriptors
	fileRestorer{r}.forEachDescriptor(func(descriptor Descriptor) { r.firstSpare = max(r.firstSpare, descriptor.Number+1) })
	r.Call(unix.SYS_DUP2, r.environment.RuntimeAPI, r.firstSpare+spareRuntimeAPI)
	r.Call(unix.SYS_DUP2, r.environment.Log, r.firstSpare+spareLog)
	r.Call(unix.SYS_DUP2, r.environment.Report, r.firstSpare+spareReport)
	r.environment.Report = r.firstSpare + spareReport
	r.SetReportDescriptor(r.environment.Report)
}

func (r *restorer) restoreFiles() {
	f := fileRestorer{r}
	r.Call(unix.SYS_CLOSE_RANGE, 0, f.firstSpare-1)

	for _, file := range r.process.Files {
		f.createFile(file)
		for index, end := range file.Ends {
			f.installEnd(file.Kind, uint64(index), end)
		}
		r.Call(unix.SYS_CLOSE_RANGE, 0, 1)
	}
	f.forEachDescriptor(func(descriptor Descriptor) {
		if descriptor.Number < 2 {
			f.duplicate(f.firstSpare+descriptor.Number, descriptor)
		}
	})
	r.Call(unix.SYS_CLOSE_RANGE, f.firstSpare, r.environment.Report-1)
	// Watches name final descriptors, and any close releases a file's POSIX locks.
	for _, file := range r.process.Files {
		if file.Kind == KindEpoll || file.Kind == KindPath {
			f.restoreWatchesAndLocks(file)
		}
		// A peer in the process is bound by now. If this host cannot reach the peer, each send fails instead.
		if file.Kind == KindSocket && file.Socket.PeerAddress != nil {
			peer := file.Socket.PeerAddress
			f.Call(unix.SYS_CONNECT, file.Ends[0].Descriptors[0].Number, f.Data(peer), uint64(len(peer))).IgnoreFailure()
		}
	}
}

func (f fileRestorer) forEachDescriptor(visit func(Descriptor)) {
	for _, file := range f.process.Files {
		for _, end := range file.Ends {
			for _, descriptor := range end.Descriptors {
				visit(descriptor)
			}
		}
	}
}

func (f fileRestorer) createFile(file File) {
	switch file.Kind {
	case KindRuntimeAPI:
		f.Call(unix.SYS_DUP, f.firstSpare+spareRuntimeAPI)
	case KindLog:
		f.Call(unix.SYS_DUP, f.firstSpare+spareLog)
	case KindPath:
		f.Open(f.process.translatePath(file.Path), file.Ends[0].Flags&^creationFlags)
		if file.Value != 0 {
			f.Call(unix.SYS_LSEEK, 0, file.Value, io.SeekStart)
		}
		if file.IsExhausted {
			f.skipDirectoryEntries()
		}
	case KindPipe:
		f.Call(unix.SYS_PIPE, f.Words(0))
		if file.Value != defaultPipeBytes {
			f.Call(unix.SYS_FCNTL, 0, unix.F_SETPIPE_SZ, file.Value)
		}
		f.writeUnread(file)
	case KindSocketPair:
		f.Call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, file.Value, 0, f.Words(0))
		for index, end := range file.Ends {
			f.applyDescriptorSettings(uint64(index), end)
		}
		f.writeUnread(file)
	case KindSocket:
		f.createSocket(file.Socket, file.Ends[0])
	case KindEventFD:
		f.Call(unix.SYS_EVENTFD2, 0, file.Options)
		if file.Value != 0 {
			f.Call(unix.SYS_WRITE, 0, f.Words(file.Value), 8)
		}
	case KindTimerFD:
		f.Call(unix.SYS_TIMERFD_CREATE, file.Value, 0)
		f.Call(unix.SYS_TIMERFD_SETTIME, 0, 0, f.addTimerSetting(int(file.Value), *file.Timer), 0)
	case KindSignalFD:
		f.Call(unix.SYS_SIGNALFD4, stub.NoDescriptor, f.Words(file.Value), 8, 0)
	case KindEpoll:
		f.Call(unix.SYS_EPOLL_CREATE1, 0)
	}
}

// skipDirectoryEntries reads descriptor 0 to its end, because directory offsets are specific to a file system.
func (f fileRestorer) skipDirectoryEntries() {
	const bufferBytes = 512 // holds the longest entry
	read := f.Call(unix.SYS_GETDENTS64, 0, f.Data(make([]byte, bufferBytes)), bufferBytes)
	f.Jump(read.Address())
	read.BranchIfZero(f.Nop().Address())
}

func (f fileRestorer) applyDescriptorSettings(descriptor uint64, end End) {
	for _, setting := range end.Settings {
		setting.Arguments[0] = descriptor
		f.applySettings([]Setting{setting})
	}
}

// writeUnread writes each end's unread data to the other end, without blocking.
func (f fileRestorer) writeUnread(file File) {
	for index, end := range file.Ends {
		if len(end.Unread) == 0 {
			continue
		}
		peer := uint64(1 - index)
		f.Call(unix.SYS_FCNTL, peer, unix.F_SETFL, unix.O_NONBLOCK)
		for _, message := range end.Unread {
			f.Call(unix.SYS_WRITE, peer, f.Data(message), uint64(len(message))).RequireResult(2)
		}
		f.Call(unix.SYS_FCNTL, peer, unix.F_SETFL, 0)
	}
}

func (f fileRestorer) createSocket(socket *Socket, end End) {
	f.Call(unix.SYS_SOCKET, socket.Domain, socket.Type, socket.Protocol)
	for _, option := range socket.Options {
		f.Call(unix.SYS_SETSOCKOPT, 0, uint64(option.Level), uint64(option.Name), f.Value(int32(option.Value)), 4)
	}
	f.applyDescriptorSettings(0, end)
	if path := socket.getPath(); path != "" {
		f.Call(unix.SYS_UNLINK, f.String(path)).IgnoreFailure() // older checkpoints have no such entry in /tmp
	}
	if socket.Address != nil {
		f.Call(unix.SYS_BIND, 0, f.Data(socket.Address), uint64(len(socket.Address)))
	}
	if socket.IsListening {
		f.Call(unix.SYS_LISTEN, 0, unix.SOMAXCONN)
	}
}

func (f fileRestorer) installEnd(kind FileKind, source uint64, end End) {
	if flags := end.Flags & settableFlags; flags != 0 && kind != KindPath {
		f.Call(unix.SYS_FCNTL, source, unix.F_SETFL, flags)
	}
	for _, descriptor := range end.Descriptors {
		if descriptor.Number < 2 {
			descriptor.Number += f.firstSpare
		}
		f.duplicate(source, descriptor)
	}
}

func (f fileRestorer) duplicate(source uint64, target Descriptor) {
	var flags uint64
	if target.CloseOnExec {
		flags = unix.O_CLOEXEC
	}
	f.Call(unix.SYS_DUP3, source, target.Number, flags)
}

func (f fileRestorer) restoreWatchesAndLocks(file File) {
	descriptor := file.Ends[0].Descriptors[0].Number
	for _, watch := range file.Watches {
		event := struct {
			events uint32
			data   uint64
		}{watch.Events, watch.Data}
		f.Call(unix.SYS_EPOLL_CTL, descriptor, unix.EPOLL_CTL_ADD, watch.Descriptor, f.Value(event))
	}
	for _, lock := range file.Locks {
		operation, lockType := uint64(unix.LOCK_SH), int16(unix.F_RDLCK)
		if lock.IsExclusive {
			operation, lockType = unix.LOCK_EX, unix.F_WRLCK
		}
		// Copies share the files of the root. Only format 1 has exclusive locks on them, but a handler can take one.
		isShared := !isTemporary(file.Path)
		if isShared && lock.IsExclusive {
			continue
		}
		if lock.Command == 0 {
			if call := f.Call(unix.SYS_FLOCK, descriptor, operation|unix.LOCK_NB); isShared {
				call.IgnoreFailure()
			}
		} else {
			f.Call(unix.SYS_FCNTL, descriptor, lock.Command, f.Value(unix.Flock_t{Type: lockType, Start: lock.Start, Len: lock.Length}))
		}
	}
}
