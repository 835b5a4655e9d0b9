package runtimeapi

import (
	"io"
	"sync"
)

// maxSmallRequestBytes is what each of a session's connections may hold in the host at the same time.
const maxSmallRequestBytes = 8 << 10

// requestReader reads a connection's requests. A session reads one larger request at a time, and the others wait in their sockets.
type requestReader struct {
	io.LimitedReader
	largeRequest *sync.Mutex
	isLarge      bool
	readBytes    int64
}

func (r *requestReader) Read(buffer []byte) (int, error) {
	r.reserveBytes(r.readBytes)
	byteCount, err := r.LimitedReader.Read(buffer)
	r.readBytes += int64(byteCount)
	return byteCount, err
}

// reserveBytes waits until the current request may hold byteCount bytes.
func (r *requestReader) reserveBytes(byteCount int64) {
	if byteCount > maxSmallRequestBytes && !r.isLarge {
		r.largeRequest.Lock()
		r.isLarge = true
	}
}

func (r *requestReader) endRequest() {
	if r.isLarge {
		r.largeRequest.Unlock()
	}
	r.isLarge, r.readBytes = false, 0
}
