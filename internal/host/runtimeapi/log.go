package runtimeapi

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

// InitOutputBytes is how much of the end of initialization's output a deploy shows.
const InitOutputBytes = 64 << 10

const (
	logReadBytes = 64 << 10
	// A process that writes logReadBytes is not read from for logReadPause,
	// which bounds the host CPU that a flood of output can use.
	logReadPause = 2 * time.Millisecond
	// maxDrainReads covers the largest default pipe or socket buffer.
	maxDrainReads = 16
)

var logBuffers = sync.Pool{New: func() any { return new([logReadBytes]byte) }}

// logTail keeps the last LogTailBytes of an invocation's output, and the last
// InitOutputBytes of any other. An idle one holds no buffer.
type logTail struct {
	mu       sync.Mutex // held across each read, which keeps the output in order
	file     *os.File
	raw      syscall.RawConn
	isClosed bool
	tail     []byte
	// isAttached is set during an invocation. onOutput is nil otherwise.
	isAttached bool
	onOutput   func([]byte)
	// takeNotices is that of SetNoticeSource, or nil.
	takeNotices func() []byte
}

// ServeLog reads the process's output from file in a new goroutine, and owns
// file from now on. file is a pipe or socket in non-blocking mode, as os.Pipe
// returns and as os.NewFile keeps. Call it at most once.
func (s *Session) ServeLog(file *os.File) {
	log := &s.log
	log.mu.Lock()
	defer log.mu.Unlock()
	raw, err := file.SyscallConn()
	if err != nil || log.isClosed {
		file.Close()
		return
	}
	log.file, log.raw = file, raw
	go log.follow(raw)
}

// TakeLogTail returns the end of the output that no result or error has carried.
func (s *Session) TakeLogTail() []byte { return s.log.take() }

// TakeInitOutput is TakeLogTail with InitOutputBytes as the limit.
func (s *Session) TakeInitOutput() []byte { return s.log.takeAll() }

// attach passes the output that has not been taken to onOutput, which may be nil, and then all further
// output until the next take or detach.
func (l *logTail) attach(onOutput func([]byte)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isAttached, l.onOutput = true, onOutput
	if onOutput != nil && len(l.tail) > 0 {
		onOutput(l.tail)
	}
}

func (l *logTail) detach() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isAttached, l.onOutput = false, nil
}

func (l *logTail) follow(raw syscall.RawConn) {
	unpausedBytes := 0
	for {
		var byteCount int
		var readErr error
		err := raw.Read(func(fd uintptr) bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			byteCount, readErr = l.readLocked(fd)
			return !errors.Is(readErr, syscall.EAGAIN)
		})
		if err != nil || byteCount <= 0 {
			return
		}
		// A short read is charged a page, so that tiny writes are bounded too.
		if unpausedBytes += max(byteCount, 4<<10); unpausedBytes >= logReadBytes {
			unpausedBytes = 0
			time.Sleep(logReadPause)
		}
	}
}

func (l *logTail) readLocked(fd uintptr) (int, error) {
	buffer := logBuffers.Get().(*[logReadBytes]byte)
	defer logBuffers.Put(buffer)
	byteCount, err := syscall.Read(int(fd), buffer[:])
	if byteCount > 0 {
		l.appendLocked(buffer[:byteCount])
	}
	return byteCount, err
}

func (l *logTail) appendLocked(output []byte) {
	if l.onOutput != nil {
		l.onOutput(output)
	}
	limit := InitOutputBytes
	if l.isAttached {
		limit = LogTailBytes
	}
	output = output[max(0, len(output)-limit):]
	if excess := len(l.tail) + len(output) - limit; excess > 0 {
		l.tail = l.tail[:copy(l.tail, l.tail[excess:])]
	}
	l.tail = append(l.tail, output...)
}

// drainLocked reads what the process has written so far.
func (l *logTail) drainLocked() {
	defer l.appendNoticesLocked()
	if l.raw == nil {
		return
	}
	_ = l.raw.Control(func(fd uintptr) {
		for range maxDrainReads {
			if byteCount, _ := l.readLocked(fd); byteCount <= 0 {
				return
			}
		}
	})
}

func (l *logTail) take() []byte {
	tail := l.takeAll()
	return tail[max(0, len(tail)-LogTailBytes):]
}

func (l *logTail) takeAll() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drainLocked()
	tail := l.tail
	l.tail, l.isAttached, l.onOutput = nil, false, nil
	return tail
}

func (l *logTail) close() {
	l.mu.Lock()
	l.drainLocked()
	file := l.file
	l.file, l.raw, l.isClosed = nil, nil, true
	l.mu.Unlock()
	if file != nil {
		file.Close() // waits for the reader, which may be waiting for l.mu
	}
}
