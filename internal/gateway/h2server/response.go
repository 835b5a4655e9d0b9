package h2server

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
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

// writeHeadersLocked leaves out the fields that HTTP/2 cannot carry.
func (s *stream) writeHeadersLocked(status int, header http.Header) {
	if s.needsContinue = false; s.err != nil {
		return
	}
	encoder := s.conn.encoder // It writes to a bytes.Buffer, which cannot fail.
	_ = encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for name, values := range header {
		if name = strings.ToLower(name); !httpguts.ValidHeaderFieldName(name) || slices.Contains(connectionHeaders, name) {
			continue
		}
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) {
				_ = encoder.WriteField(hpack.HeaderField{Name: name, Value: strings.Trim(value, " \t")})
			}
		}
	}
	s.conn.writeHeaderBlockLocked(s.id)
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
