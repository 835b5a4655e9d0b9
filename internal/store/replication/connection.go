package replication

import (
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	peerStreamService = "store-peer"
	// maxRedialDelay is well below the time for which a sole store waits for a call.
	minRedialDelay, maxRedialDelay = 2 * time.Millisecond, 100 * time.Millisecond
	// handshakeTimeout bounds the wait for the peer's hello. A starved peer must be able to meet it.
	handshakeTimeout = 10 * time.Second
)

// peerNetwork holds the engine's calls that block on other stores. The simulation has its own.
type peerNetwork interface {
	// dial attaches links to a store until ctx ends, which does not end the link that is attached by then.
	dial(ctx context.Context, e *engine, p *peer, address string)
	// probe opens a connection to address and closes it.
	probe(ctx context.Context, e *engine, address string) error
	// openExport calls ExportGroup at address, and returns the function that receives its next part.
	openExport(ctx context.Context, e *engine, address string, request *wire.ExportGroupRequest) (func() (*wire.SnapshotPart, error), error)
}

// peerService accepts the streams of other stores, and implements wire.StorePeerServer and peerNetwork.
type peerService struct {
	wire.UnimplementedStorePeerServer
	mismatchLog rate.Sometimes
	node        *Node
}

func (s *peerService) GetDirectory(context.Context, *wire.Empty) (*wire.StoreDirectory, error) {
	if directory := s.node.directory.Load(); directory != nil {
		return directory, nil
	}
	return nil, errStopped
}

// admit returns the engine if hello comes from a store of this cluster and is meant for this store.
func (s *peerService) admit(hello *wire.PeerHello) (*engine, error) {
	e := s.node.engine.Load()
	name := s.node.config.Endpoint.Name()
	isAddressed := hello.GetReceiverName() == name && hello.GetSender() != nil && hello.Directory.GetIdentity() != nil && hello.Sender.Name != name
	if e == nil {
		if isAddressed {
			s.node.callers.Store(hello.Sender.Name, hello.Sender)
		}
		return nil, errStopped
	}
	directory := e.published.Load()
	if isAddressed && areCompatible(directory, hello.Directory) {
		return e, nil
	}
	if isAddressed && isFork(directory, hello.Directory) {
		e.postEvent(func() { e.fail(newForkError(name, hello.Directory.Entries)) })
	} else if isAddressed {
		e.postEvent(func() { e.foreignCallerTicks[hello.Sender.Name] = e.tickCount })
	}
	err := status.Errorf(codes.FailedPrecondition, "store %q expects store %q of cluster {%v}, but this is store %q of cluster {%v}",
		hello.GetSender().GetName(), hello.GetReceiverName(), hello.GetDirectory().GetIdentity(), name, directory.Identity)
	s.mismatchLog.Do(func() { e.config.Logger.Error("rejected a store", "error", err) })
	return nil, err
}

func (e *engine) describeSelf() *wire.Store {
	return &wire.Store{Name: e.config.Endpoint.Name(), Address: e.config.Endpoint.Address(), Zone: e.config.Zone}
}

func (e *engine) makeHello(receiverName string) *wire.PeerHello {
	return &wire.PeerHello{
		Sender: e.describeSelf(), ReceiverName: receiverName, Directory: e.published.Load(), RunId: e.runID,
		ResultRetentionNs: int64(e.config.ResultRetention), SupportedVersion: e.config.Endpoint.GetSupportedVersion(),
	}
}

// serveStream runs one side of a stream. The side that has dialed has sent its hello, and the other answers it.
func (s *peerService) serveStream(stream *transport.Stream, hasDialed bool) {
	timeout := time.AfterFunc(handshakeTimeout, stream.Close)
	defer timeout.Stop()
	var e *engine
	var link *peerLink
	var droppedDirectories []*wire.StoreDirectory
	handle := func(encoded *wire.PeerFrame) (err error) {
		if link == nil {
			if e, err = s.admit(encoded.Hello); err != nil {
				return err
			}
			timeout.Stop()
			name := encoded.Hello.Sender.Name
			if !hasDialed {
				stream.Send(&wire.PeerFrame{Hello: e.makeHello(name)})
			}
			link = newPeerLink(stream, e.metrics, encoded.Hello, hasDialed == (e.storeID < getStoreID(name)))
			stopWatching := context.AfterFunc(e.ctx, stream.Close)
			go func() {
				defer stopWatching()
				link.sendLargeAppends(e.config.Endpoint, stream)
			}()
			e.postEvent(func() { e.attachLink(link) })
		}
		frame, err := link.decode(encoded)
		if err != nil {
			e.config.Logger.Error("closing the stream of a store", "store", link.hello.Sender.Name, "error", err)
			return err
		}
		// A real stream loses no directory without ending.
		frame.Directories, droppedDirectories = append(droppedDirectories, frame.Directories...), nil
		if e.config.DropFrame != nil && e.config.DropFrame(link.hello.Sender.Name, link.hello.RunId) {
			droppedDirectories = frame.Directories
		} else {
			e.postEvent(func() { e.receiveFrame(link, frame) })
		}
		return nil
	}
	var handleErr error
	_ = transport.ReceiveBatches(stream, func(frame *wire.PeerFrame) {
		if handleErr == nil {
			handleErr = handle(frame)
		}
		if handleErr != nil {
			stream.Close()
		}
	})
	if link != nil {
		e.postEvent(func() { e.detachLink(link) })
	}
}

func (s *peerService) dial(ctx context.Context, e *engine, p *peer, address string) {
	endpoint, delays := e.config.Endpoint, retry.NewBackoff(minRedialDelay, maxRedialDelay)
	for {
		conn, err := endpoint.DialFramesOfAnyCluster(ctx, address, peerStreamService)
		if err == nil {
			endpoint.RunStream(e.ctx, conn, peerStreamOptions, func(stream *transport.Stream) {
				stream.Send(&wire.PeerFrame{Hello: e.makeHello(p.name)})
				s.serveStream(stream, true)
			})
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			e.postEvent(p.observeExit)
		}
		if !delays.Sleep(ctx) {
			return
		}
	}
}

func (*peerService) probe(ctx context.Context, e *engine, address string) error {
	return e.config.Endpoint.ProbeConnection(ctx, address)
}

func (*peerService) openExport(ctx context.Context, e *engine, address string, request *wire.ExportGroupRequest) (func() (*wire.SnapshotPart, error), error) {
	conn := e.config.Endpoint.Conn(address, transport.ClassBulk)
	conn.ResetConnectBackoff()
	stream, err := wire.NewStoreAdminClient(conn).ExportGroup(ctx, request)
	if err != nil {
		return nil, err
	}
	return stream.Recv, nil
}
