package httpserver

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

const (
	// Response bodies wait while maxPendingDataBytes are unsent, and the reader while maxPendingBytes are.
	maxPendingDataBytes = 64 << 10
	maxPendingBytes     = 1 << 20
	// An idle connection keeps at most maxIdleBufferBytes of buffers.
	maxIdleBufferBytes = 16 << 10
)

// output holds the frames that wait for a connection's next write. Whoever flushes first writes until nothing is
// pending, so the busier the connection, the more responses share a system call.
type output struct {
	// writer appends to pending, and cannot fail for a valid frame.
	writer                       *http2.Framer
	pending, spare               bytes.Buffer
	headerBlock                  []byte
	isFlushing, isFlushScheduled bool
	// isClosing closes the socket after the flush.
	isClosing bool
	// writable wakes one body that waits for pending or for the connection's window, and that one the next.
	// flushed wakes the reader.
	writable, flushed sync.Cond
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
		c.reportBuffersLocked()
		c.mu.Unlock()
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.HTTP2.WriteByteTimeout)) // The write fails too.
		if _, err := c.socket.Write(c.spare.Bytes()); err != nil {
			_ = c.socket.Close() // The reader then ends every stream.
		}
		c.mu.Lock()
		c.spare.Reset()
	}
	if len(c.streams) == 0 && c.pending.Cap()+c.spare.Cap()+cap(c.headerBlock) > maxIdleBufferBytes {
		c.pending, c.spare, c.headerBlock = bytes.Buffer{}, bytes.Buffer{}, nil
	}
	c.reportBuffersLocked()
	c.isFlushing = false
	if c.isClosing {
		go c.socket.Close()
	}
}

// encodeField leaves out a field that HTTP/2 cannot carry. Every field is a plain literal (RFC 7541, section 6.2.2):
// compression would save 300 bytes of a response, for a tenth of the request's CPU time.
func (o *output) encodeField(name, value string) {
	isConnectionHeader := func(other string) bool { return strings.EqualFold(name, other) }
	if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || slices.ContainsFunc(connectionHeaders, isConnectionHeader) {
		return
	}
	o.headerBlock = appendLiteral(appendLiteral(append(o.headerBlock, 0), strings.ToLower(name)), strings.Trim(value, " \t"))
}

// appendLiteral precedes text with its length, as an integer with a 7-bit prefix.
func appendLiteral(block []byte, text string) []byte {
	const maxPrefix = 1<<7 - 1
	if block = append(block, byte(min(len(text), maxPrefix))); len(text) >= maxPrefix {
		block = binary.AppendUvarint(block, uint64(len(text)-maxPrefix))
	}
	return append(block, text...)
}

// startHeaderBlock sets the size of the compression table to zero, which suits any setting of the client. :status is
// entry 8 of the static table.
func (o *output) startHeaderBlock(status int) {
	o.headerBlock = appendLiteral(append(o.headerBlock[:0], 0x20, 8), strconv.Itoa(status))
}

func (o *output) writeHeaderBlock(streamID uint32) {
	first := o.headerBlock[:min(len(o.headerBlock), frameBytes)]
	remainingBytes := len(o.headerBlock) - len(first)
	_ = o.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: first, EndHeaders: remainingBytes == 0})
	for fragment := range slices.Chunk(o.headerBlock[len(first):], frameBytes) {
		remainingBytes -= len(fragment)
		_ = o.writer.WriteContinuation(streamID, remainingBytes == 0, fragment)
	}
}
