package httpserver

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// Response bodies wait while maxPendingDataBytes are unsent, and the reader while maxPendingBytes are.
	maxPendingDataBytes = 64 << 10
	maxPendingBytes     = 1 << 20
	// An idle connection keeps no buffer above maxIdleBufferBytes.
	maxIdleBufferBytes = 16 << 10
	// The encoder remembers up to maxRememberedFields, whose names and values have up to maxRememberedBytes.
	maxRememberedFields, maxRememberedBytes = 64, 256
)

// output holds the frames that wait for a connection's next write. Whoever flushes first writes until nothing is
// pending, so the busier the connection, the more responses share a system call.
type output struct {
	// writer appends to pending, and cannot fail for a valid frame. encoder appends to headerBlock.
	writer                      *http2.Framer
	encoder                     *hpack.Encoder
	pending, spare, headerBlock bytes.Buffer
	// lastFields has the latest field for each name that a handler has used.
	lastFields map[string]*hpack.HeaderField
	isFlushing bool
	// isClosing closes the socket after the flush.
	isClosing bool
	// writable wakes one body that waits for pending or for the connection's window, and that one the next.
	// flushed wakes the reader.
	writable, flushed sync.Cond
}

func (c *connection) initializeOutput() {
	c.writer, c.encoder = http2.NewFramer(&c.pending, nil), hpack.NewEncoder(&c.headerBlock)
	c.lastFields = map[string]*hpack.HeaderField{":status": {Name: ":status"}}
	c.writable.L, c.flushed.L = &c.mu, &c.mu
}

// flushLocked writes what is pending, unless another goroutine is doing that. It releases mu during each write.
func (c *connection) flushLocked() {
	if !c.isFlushing {
		c.isFlushing = true
		c.writePendingLocked()
	}
}

// startFlushLocked is flushLocked for a caller that has other work than waiting for the client.
func (c *connection) startFlushLocked() {
	if !c.isFlushing && c.pending.Len() > 0 {
		c.isFlushing = true
		go func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.writePendingLocked()
		}()
	}
}

func (c *connection) writePendingLocked() {
	for c.pending.Len() > 0 {
		c.pending, c.spare = c.spare, c.pending
		c.writable.Signal()
		c.flushed.Signal()
		c.mu.Unlock()
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.HTTP2.WriteByteTimeout)) // The write fails too.
		if _, err := c.socket.Write(c.spare.Bytes()); err != nil {
			_ = c.socket.Close() // The reader then ends every stream.
		}
		c.mu.Lock()
		if c.spare.Reset(); len(c.streams) == 0 && c.spare.Cap() > maxIdleBufferBytes {
			c.spare = bytes.Buffer{}
		}
	}
	c.isFlushing = false
	if c.isClosing {
		go c.socket.Close()
	}
}

// encodeField leaves out a field that HTTP/2 cannot carry. It adds a value to the compression table only once that
// repeats, because IDs and latencies would evict the entries that are useful.
func (o *output) encodeField(name, value string) {
	field := o.lastFields[name]
	if field == nil {
		field = &hpack.HeaderField{Name: strings.ToLower(name)}
		if !httpguts.ValidHeaderFieldName(name) || slices.Contains(connectionHeaders, field.Name) {
			return
		}
		if len(o.lastFields) < maxRememberedFields && len(name) <= maxRememberedBytes {
			o.lastFields[name] = field
		}
	}
	if field.Sensitive = value != field.Value; field.Sensitive && !httpguts.ValidHeaderFieldValue(value) {
		return
	}
	field.Value = strings.Trim(value, " \t")
	_ = o.encoder.WriteField(*field) // writes to a bytes.Buffer
	if len(value) > maxRememberedBytes {
		field.Value = ""
	}
}

// writeHeaderBlockLocked sends what the encoder has produced.
func (c *connection) writeHeaderBlockLocked(streamID uint32) {
	fragment := c.headerBlock.Next(frameBytes)
	_ = c.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndHeaders: c.headerBlock.Len() == 0})
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(frameBytes)
		_ = c.writer.WriteContinuation(streamID, c.headerBlock.Len() == 0, fragment)
	}
	c.headerBlock.Reset()
}
