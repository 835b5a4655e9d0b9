package transport

import (
	"context"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc/credentials"
)

const (
	// maxRecordSize is the most plaintext that fits one TLS record.
	maxRecordSize = 16 << 10
	// recordOverhead is the header, content type and authentication tag of a TLS 1.3 record.
	recordOverhead = 5 + 1 + 16
)

var recordBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// coalescingCredentials sends all TLS records of one write in a single system call. crypto/tls makes one
// for each record, and each is also a packet and may wake the receiver.
type coalescingCredentials struct {
	credentials.TransportCredentials
}

func (c coalescingCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	records := &recordConn{Conn: conn}
	secure, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, records)
	if err != nil {
		return nil, nil, err
	}
	return &plaintextConn{Conn: secure, records: records}, info, nil
}

func (c coalescingCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	records := &recordConn{Conn: conn}
	secure, info, err := c.TransportCredentials.ServerHandshake(records)
	if err != nil {
		return nil, nil, err
	}
	return &plaintextConn{Conn: secure, records: records}, info, nil
}

func (c coalescingCredentials) Clone() credentials.TransportCredentials {
	return coalescingCredentials{c.TransportCredentials.Clone()}
}

// plaintextConn is the connection above TLS. gRPC writes to it from one goroutine at a time.
type plaintextConn struct {
	net.Conn
	records *recordConn
}

func (c *plaintextConn) Write(data []byte) (int, error) {
	if len(data) <= maxRecordSize {
		return c.Conn.Write(data)
	}
	c.records.startBuffering(len(data))
	written, err := c.Conn.Write(data)
	if flushErr := c.records.flush(); flushErr != nil {
		return 0, flushErr
	}
	return written, err
}

// recordConn is the connection below TLS, which also writes to it while it reads or closes.
type recordConn struct {
	net.Conn
	writeMu sync.Mutex
	buffer  *[]byte // nil unless buffering
}

func (c *recordConn) Write(record []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if c.buffer == nil {
		return c.Conn.Write(record)
	}
	*c.buffer = append(*c.buffer, record...)
	return len(record), nil
}

func (c *recordConn) startBuffering(plaintextSize int) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	c.buffer = recordBufferPool.Get().(*[]byte)
	*c.buffer = slices.Grow(*c.buffer, plaintextSize+(plaintextSize/maxRecordSize+1)*recordOverhead)
}

func (c *recordConn) flush() error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	_, err := c.Conn.Write(*c.buffer)
	*c.buffer = (*c.buffer)[:0]
	recordBufferPool.Put(c.buffer)
	c.buffer = nil
	return err
}
