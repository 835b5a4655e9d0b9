package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/wire"
)

// peerService implements wire.StorePeerServer.
type peerService struct {
	wire.UnimplementedStorePeerServer
	mismatchLog rate.Sometimes
	node        *Node
}

// inboundStream is one Replicate call.
type inboundStream struct {
	isSuperseded atomic.Bool
	fragments    [][]byte
}

// receivedFrame is a frame whose Raft messages are decoded, at the indexes of their group messages.
type receivedFrame struct {
	*wire.PeerFrame
	raftMessages []*raftpb.Message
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
	isAddressed := hello.GetReceiverName() == name && hello.GetSender() != nil && hello.Sender.Name != name
	if e == nil {
		if isAddressed {
			s.node.callers.Store(hello.Sender.Name, hello.Sender)
		}
		return nil, errStopped
	}
	if isAddressed && proto.Equal(hello.Identity, e.hello.Identity) {
		return e, nil
	}
	if isAddressed && len(s.node.directory.Load().Entries) == 1 {
		e.postEvent(func() {
			e.fail(newForkError(name, []*wire.StoreEntry{{Name: hello.Sender.Name, Address: hello.Sender.Address, State: wire.StoreState_STORE_STATE_ACTIVE}}))
		})
	}
	err := status.Errorf(codes.FailedPrecondition, "store %q expects store %q of cluster {%v}, but this is store %q of cluster {%v}",
		hello.GetSender().GetName(), hello.GetReceiverName(), hello.GetIdentity(), name, e.hello.Identity)
	s.mismatchLog.Do(func() { e.config.Logger.Error("rejected a store", "error", err) })
	return nil, err
}

func (s *peerService) Replicate(stream wire.StorePeer_ReplicateServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	e, err := s.admit(first.Hello)
	if err != nil {
		return err
	}
	inbound, store := &inboundStream{}, first.Hello.Sender
	var sender *peer // used on the event loop only
	e.postEvent(func() {
		sender = e.connectPeer(store.GetName(), store.GetAddress())
		sender.supportedVersion = getSupportedVersion(first.Hello)
		sender.observeRun(first.Hello.RunId)
		if sender.attach(inbound); sender.isOutdated() {
			e.config.Logger.Error("ignoring a store whose binary is too old for the cluster", "store", sender.name,
				"supported_version", sender.supportedVersion, "cluster_version", e.db.clusterVersion.Load())
		}
	})
	defer e.postEvent(func() { sender.detach(inbound) })
	var droppedDirectory *wire.StoreDirectory // A real stream loses no frame without ending.
	for e.ctx.Err() == nil && !inbound.isSuperseded.Load() {
		encoded, err := stream.Recv()
		if err != nil {
			return err
		}
		frame, err := inbound.decode(encoded)
		if err != nil {
			return status.Errorf(codes.InvalidArgument, "decode frame from store %q: %v", store.GetName(), err)
		}
		if e.config.DropFrame != nil && e.config.DropFrame(store.GetName()) {
			droppedDirectory = cmp.Or(frame.Directory, droppedDirectory)
			continue
		}
		frame.Directory, droppedDirectory = cmp.Or(frame.Directory, droppedDirectory), nil
		e.postEvent(func() {
			if sender.inbound == inbound && e.adoptClusterVersion(frame.ClusterVersion) && !sender.isOutdated() {
				sender.receive(frame)
			}
		})
	}
	return status.Error(codes.Aborted, "the stream was superseded or the store has stopped")
}

func (s *inboundStream) decode(frame *wire.PeerFrame) (*receivedFrame, error) {
	if frame.Fragment != nil {
		s.fragments = append(s.fragments, frame.Fragment)
	}
	if frame.IsLastFragment {
		message := &wire.GroupMessage{}
		if err := proto.Unmarshal(slices.Concat(s.fragments...), message); err != nil {
			return nil, fmt.Errorf("message of %d fragments: %w", len(s.fragments), err)
		}
		frame.Messages, s.fragments = append(frame.Messages, message), nil
	}
	received := &receivedFrame{PeerFrame: frame, raftMessages: make([]*raftpb.Message, len(frame.Messages))}
	for i, message := range frame.Messages {
		received.raftMessages[i] = &raftpb.Message{}
		if err := proto.Unmarshal(message.Raft, received.raftMessages[i]); err != nil {
			return nil, fmt.Errorf("message for group %d: %w", message.Group, err)
		}
	}
	return received, nil
}
