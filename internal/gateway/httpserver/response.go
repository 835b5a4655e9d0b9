package httpserver

import (
	"net/http"
	"time"

	"golang.org/x/net/http2"
)

func (s *stream) Header() http.Header { return s.header }

// WriteHeader ignores every call after the first.
func (s *stream) WriteHeader(status int) {
	if s.status != 0 {
		return
	}
	if s.status = status; s.header["Date"] == nil {
		s.header["Date"] = []string{time.Now().UTC().Format(http.TimeFormat)}
	}
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.writeHeadersLocked(status, s.header)
}

func (s *stream) writeHeadersLocked(status int, header http.Header) {
	if s.needsContinue = false; s.err != nil {
		return
	}
	s.conn.startHeaderBlock(status)
	for name, values := range header {
		for _, value := range values {
			s.conn.encodeField(name, value)
		}
	}
	s.conn.writeHeaderBlock(s.id)
}

// Write leaves up to maxPendingDataBytes unsent until the handler flushes or returns.
func (s *stream) Write(data []byte) (total int, err error) {
	if s.status == 0 && s.header["Content-Type"] == nil {
		s.header.Set("Content-Type", http.DetectContentType(data))
	}
	s.WriteHeader(http.StatusOK)
	if s.isHeadMethod {
		return len(data), nil
	}
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for total < len(data) {
		if err := s.waitUntilWritableLocked(); err != nil {
			c.resetStreamLocked(s.id, http2.ErrCodeInternal)
			return total, err
		}
		byteCount := min(int64(len(data)-total), frameBytes, s.sendWindow, c.sendWindow)
		_ = c.writer.WriteData(s.id, false, data[total:][:byteCount])
		s.sendWindow, c.sendWindow, total = s.sendWindow-byteCount, c.sendWindow-byteCount, total+int(byteCount)
	}
	return total, nil
}

func (s *stream) waitUntilWritableLocked() (err error) {
	c := s.conn
	for err == nil {
		isConnectionWritable := c.sendWindow > 0 && c.pending.Len() < maxPendingDataBytes
		if isConnectionWritable {
			c.writable.Signal() // passes on the wake-up, which this stream may not use in full
		}
		switch {
		case s.err != nil:
			return s.err
		case s.sendWindow <= 0:
			c.startFlushLocked()
			err = s.waitLocked(&s.changed, s.writeDeadline)
		case !isConnectionWritable:
			c.startFlushLocked()
			s.isQueued = true
			err = s.waitLocked(&c.writable, s.writeDeadline)
			s.isQueued = false
		default:
			return nil
		}
	}
	return err
}

// FlushError implements http.ResponseController.Flush.
func (s *stream) FlushError() error {
	s.WriteHeader(http.StatusOK)
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.startFlushLocked()
	return s.err
}
