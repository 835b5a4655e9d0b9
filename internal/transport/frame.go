package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/burst-runtime/burst/internal/transport/link"
)

const (
	// A frame's header holds the length of its message and the three times of roundTripMeter.encodeTimes.
	frameHeaderSize = 4 + 3*8
	maxFrameSize    = 8 << 20
)

var frameBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// FrameConn carries length-prefixed protobuf messages over mutual TLS. Unlike a gRPC stream it has no
// goroutine and no buffer of its own: the caller of Send or Receive makes the system call. It also
// measures the delay of the path. Send is safe for concurrent use; one goroutine at a time may call Receive.
type FrameConn struct {
	secure net.Conn
	socket *link.TimedConn
	// stopWatching releases the callback that closes the connection with its endpoint.
	stopWatching func() bool
	meter        roundTripMeter
	sendMu       sync.Mutex
	header       [frameHeaderSize]byte
}

// RegisterFrames makes serve handle the connections that DialFrames opens for service. The connection
// is closed when serve returns. It must precede Serve.
func (e *Endpoint) RegisterFrames(service string, serve func(*FrameConn)) {
	e.frameServices[service] = serve
}

// DialFrames opens a new connection to a service at address.
func (e *Endpoint) DialFrames(ctx context.Context, address, service string) (*FrameConn, error) {
	return e.dialFrames(ctx, address, service, e.newClientTLSConfig(framePrefix))
}

// DialFramesOfAnyCluster is DialFrames for a service that compares the two clusters itself.
func (e *Endpoint) DialFramesOfAnyCluster(ctx context.Context, address, service string) (*FrameConn, error) {
	return e.dialFrames(ctx, address, service, e.newTLSConfig(framePrefix))
}

func (e *Endpoint) dialFrames(ctx context.Context, address, service string, config *tls.Config) (*FrameConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectParameters.MinConnectTimeout)
	defer cancel()
	raw, err := e.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn, err := e.openFrames(raw, service, config)
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	stopClosing()
	return conn, nil
}

func (e *Endpoint) openFrames(raw net.Conn, service string, config *tls.Config) (*FrameConn, error) {
	records := &recordConn{Conn: raw}
	secure := tls.Client(records, config)
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	conn, err := e.newFrameConn(&plaintextConn{Conn: secure, records: records})
	if err != nil {
		return nil, err
	}
	if err := conn.Send(wrapperspb.String(service)); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (e *Endpoint) newFrameConn(secure *plaintextConn) (*FrameConn, error) {
	socket, err := link.NewTimedConn(secure.records.Conn)
	if err != nil {
		return nil, err
	}
	secure.records.Conn = socket
	return &FrameConn{secure: secure, socket: socket, stopWatching: context.AfterFunc(e.lifetime, func() { _ = socket.Close() })}, nil
}

// dispatchingCredentials takes the connections that negotiate a protocol of frames away from the gRPC server.
type dispatchingCredentials struct {
	coalescingCredentials
	endpoint *Endpoint
}

func (c dispatchingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	// The server's Stop waits for handshakes, and a silent client's lasts for two minutes.
	defer context.AfterFunc(c.endpoint.lifetime, func() { _ = raw.Close() })()
	secure, info, err := c.coalescingCredentials.ServerHandshake(raw)
	if err != nil || !strings.HasPrefix(info.(credentials.TLSInfo).State.NegotiatedProtocol, framePrefix) {
		return secure, info, err
	}
	conn, err := c.endpoint.newFrameConn(secure.(*plaintextConn))
	if err != nil {
		return nil, nil, err
	}
	go func() {
		defer conn.Close()
		var service wrapperspb.StringValue
		if _, err := conn.Receive(&service); err == nil && c.endpoint.frameServices[service.Value] != nil {
			c.endpoint.frameServices[service.Value](conn)
		}
	}()
	return nil, nil, credentials.ErrConnDispatched
}

// Close ends the connection at once, and any call in progress.
func (c *FrameConn) Close() {
	c.stopWatching()
	_ = c.socket.Close() // fails only when already closed
}

// IsWritable reports whether the node's link would pass a small message without a wait.
func (c *FrameConn) IsWritable() bool { return c.socket.IsWritable() }

// Send writes one message.
func (c *FrameConn) Send(message proto.Message) error {
	buffer := frameBufferPool.Get().(*[]byte)
	defer frameBufferPool.Put(buffer)
	frame, err := proto.MarshalOptions{}.MarshalAppend(append((*buffer)[:0], make([]byte, frameHeaderSize)...), message)
	if err != nil {
		return err
	}
	*buffer = frame
	return c.writeFrame(frame)
}

// writeFrame fills in the header with which frame starts.
func (c *FrameConn) writeFrame(frame []byte) (err error) {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
	c.sendMu.Lock()
	defer c.sendMu.Unlock()
	c.meter.encodeTimes(frame[4:], time.Now())
	if _, err = c.secure.Write(frame); err != nil {
		c.Close() // Receive fails too, so that the caller can handle all failures there.
	}
	return err
}

// Receive reads the next message, which does not alias any buffer of the connection.
func (c *FrameConn) Receive(message proto.Message) (RoundTrip, error) {
	if _, err := io.ReadFull(c.secure, c.header[:]); err != nil {
		return RoundTrip{}, err
	}
	roundTrip := c.meter.decodeTimes(c.header[4:], c.socket.GetArrivalTime())
	length := int(binary.LittleEndian.Uint32(c.header[:]))
	if length > maxFrameSize {
		return RoundTrip{}, fmt.Errorf("frame has %d bytes, the limit is %d", length, maxFrameSize)
	}
	buffer := frameBufferPool.Get().(*[]byte)
	defer frameBufferPool.Put(buffer)
	if cap(*buffer) < length {
		*buffer = make([]byte, length+length/4)
	}
	if _, err := io.ReadFull(c.secure, (*buffer)[:length]); err != nil {
		return RoundTrip{}, err
	}
	return roundTrip, proto.Unmarshal((*buffer)[:length], message)
}
