package transport

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// receiverKey is the metadata key for the name of a call's receiver. Its suffix permits any bytes in the value.
const receiverKey = "burst-receiver-bin"

// GetNodeConn is Conn for calls that only the node with the given name may answer. A node with another name, which
// has taken over address, returns Unavailable. Otherwise a caller would count its answer for both names.
func (e *Endpoint) GetNodeConn(name, address string, class Class) grpc.ClientConnInterface {
	return namedConn{conn: e.Conn(address, class), receiverName: name}
}

type namedConn struct {
	conn         *grpc.ClientConn
	receiverName string
}

func (c namedConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return c.conn.Invoke(metadata.AppendToOutgoingContext(ctx, receiverKey, c.receiverName), method, request, reply, options...)
}

func (c namedConn) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.conn.NewStream(metadata.AppendToOutgoingContext(ctx, receiverKey, c.receiverName), description, method, options...)
}

// checkReceiver accepts a call that names this node or none, and passes checkStoreCount.
func (e *Endpoint) checkReceiver(ctx context.Context) error {
	for _, name := range metadata.ValueFromIncomingContext(ctx, receiverKey) {
		if name != e.Name() {
			return status.Errorf(codes.Unavailable, "the node at %s is %s, expected %s", e.Address(), e.Name(), name)
		}
	}
	return e.checkStoreCount(ctx)
}

func (e *Endpoint) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := e.checkReceiver(ctx); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (e *Endpoint) interceptStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if err := e.checkReceiver(stream.Context()); err != nil {
		return err
	}
	return handle(server, stream)
}
