package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// fragmentBytes is the size above which an append is sent in paced fragments.
	fragmentBytes = 64 << 10
	// maxQueuedMessages bounds each queue of a link. Raft repeats what is dropped.
	maxQueuedMessages = 4096
	// maxConcurrentSnapshots bounds the snapshot transfers to one peer.
	maxConcurrentSnapshots = 2
)

// outgoing is one of a heartbeat frame, a complete group message, or a group message with its Raft
// message not yet encoded.
type outgoing struct {
	heartbeat *wire.PeerFrame
	message   *wire.GroupMessage
	raft      *raftpb.Message
}

func (o outgoing) encode() *wire.GroupMessage {
	if o.raft != nil {
		o.message.Raft = mustMarshal(o.raft)
	}
	return o.message
}

// peerLink sends the messages of all groups to one store, on one stream. Its send methods never block
// and may drop a message. It is safe for concurrent use.
//
// A large append is cut into fragments, which are paced below the link rate. Everything else passes
// between them, except later appends of the same group, whose order Raft needs for pipelining.
type peerLink struct {
	ctx           context.Context
	cancel        context.CancelFunc
	engine        *engine
	address       string
	hello         *wire.PeerHello
	snapshotSlots *semaphore.Weighted
	isConnected   atomic.Bool
	small, large  *mailbox[outgoing]
	// sendMutex serializes the use of the stream.
	sendMutex sync.Mutex
	// sentDirectory is the last directory on the stream. Guarded by sendMutex.
	sentDirectory *wire.StoreDirectory

	mutex sync.Mutex
	// largeAppends holds, by group, the appends that are in large or being sent. Guarded by mutex.
	largeAppends map[uint32][]*raftpb.Message
}

func newPeerLink(e *engine, name, address string) *peerLink {
	l := &peerLink{
		engine:        e,
		address:       address,
		hello:         proto.CloneOf(e.hello),
		snapshotSlots: semaphore.NewWeighted(maxConcurrentSnapshots),
		small:         newMailbox[outgoing](),
		large:         newMailbox[outgoing](),
		largeAppends:  map[uint32][]*raftpb.Message{},
	}
	l.hello.ReceiverName = name
	l.ctx, l.cancel = context.WithCancel(e.ctx)
	return l
}

func (l *peerLink) getConn(class transport.Class) *grpc.ClientConn {
	return l.engine.config.Endpoint.Conn(l.address, class)
}

// reconnectNow skips the connection's backoff, for a peer that is known to be back.
func (l *peerLink) reconnectNow() { l.getConn(transport.ClassControl).ResetConnectBackoff() }

func (l *peerLink) sendHeartbeat(frame *wire.PeerFrame) {
	l.enqueue(l.small, outgoing{heartbeat: frame})
}

func (l *peerLink) send(message *wire.GroupMessage) { l.enqueue(l.small, outgoing{message: message}) }

func (l *peerLink) sendRaft(groupID uint32, message *raftpb.Message, replicatedIndex uint64) {
	item := outgoing{message: &wire.GroupMessage{Group: groupID, ReplicatedIndex: replicatedIndex}, raft: message}
	if message.GetType() != raftpb.MsgApp {
		l.enqueue(l.small, item)
		return
	}
	size := 0
	for _, entry := range message.Entries {
		size += len(entry.Data)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queued := l.largeAppends[groupID]
	// Raft repeats a probe after every heartbeat, long before a large one has arrived.
	isRepeat := slices.ContainsFunc(queued, func(other *raftpb.Message) bool {
		return other.GetTerm() == message.GetTerm() && other.GetIndex() == message.GetIndex() && len(other.Entries) >= min(len(message.Entries), 1)
	})
	if size <= fragmentBytes && len(queued) == 0 {
		l.enqueue(l.small, item)
	} else if !isRepeat && l.enqueue(l.large, item) {
		l.largeAppends[groupID] = append(queued, message)
	}
}

func (l *peerLink) enqueue(queue *mailbox[outgoing], item outgoing) bool {
	if !l.isConnected.Load() {
		return false
	}
	if queue.countItems() >= maxQueuedMessages {
		l.engine.metrics.droppedMessages.Inc()
		return false
	}
	queue.put(item)
	return true
}

func (l *peerLink) run() {
	for {
		err := l.runStream()
		l.engine.config.Logger.Debug("stream to store ended", "store", l.hello.ReceiverName, "error", err)
		l.isConnected.Store(false)
		l.mutex.Lock()
		l.small.drain()
		l.large.drain()
		clear(l.largeAppends)
		l.mutex.Unlock()
		if !clock.Sleep(l.ctx, tickInterval) {
			return
		}
	}
}

func (l *peerLink) runStream() error {
	senders, ctx := errgroup.WithContext(l.ctx)
	stream, err := wire.NewStorePeerClient(l.getConn(transport.ClassControl)).Replicate(ctx, grpc.WaitForReady(true))
	senders.Go(func() error {
		if err != nil {
			return err
		}
		if err := stream.Send(&wire.PeerFrame{Hello: l.hello}); err != nil {
			return err
		}
		l.sentDirectory = nil
		l.isConnected.Store(true)
		senders.Go(func() error { return l.sendLarge(ctx, stream) })
		return l.sendSmall(ctx, stream)
	})
	return senders.Wait()
}

func (l *peerLink) sendSmall(ctx context.Context, stream wire.StorePeer_ReplicateClient) error {
	for {
		select {
		case <-l.small.signal:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := l.sendFrame(stream, nil, false); err != nil {
			return err
		}
	}
}

// sendFrame sends all queued small messages, followed by fragment if that is not nil. A large append
// therefore never overtakes a small one.
func (l *peerLink) sendFrame(stream wire.StorePeer_ReplicateClient, fragment []byte, isLast bool) error {
	l.sendMutex.Lock()
	defer l.sendMutex.Unlock()
	items := l.small.drain()
	if len(items) == 0 && fragment == nil {
		return nil
	}
	frame := &wire.PeerFrame{Messages: make([]*wire.GroupMessage, 0, len(items)), Fragment: fragment, IsLastFragment: isLast}
	frame.ClusterVersion = l.engine.db.clusterVersion.Load()
	// No message overtakes the directory under which it was made, so whoever acknowledges a change of voters
	// or receives the answer to a poll knows the stores involved.
	if directory := l.engine.published.Load(); directory != l.sentDirectory {
		frame.Directory, l.sentDirectory = directory, directory
	}
	for _, item := range items {
		if item.heartbeat != nil {
			frame.Heartbeat = item.heartbeat.Heartbeat
		} else {
			frame.Messages = append(frame.Messages, item.encode())
		}
	}
	return stream.Send(frame)
}

func (l *peerLink) sendLarge(ctx context.Context, stream wire.StorePeer_ReplicateClient) error {
	for items := l.large.take(ctx); items != nil; items = l.large.take(ctx) {
		for i, item := range items {
			items[i] = outgoing{}
			for remaining := mustMarshal(item.encode()); len(remaining) > 0; {
				fragment := remaining[:min(len(remaining), fragmentBytes)]
				remaining = remaining[len(fragment):]
				if err := l.engine.config.Endpoint.WaitToSend(ctx, transport.ClassFault, len(fragment)); err != nil {
					return err
				}
				if err := l.sendFrame(stream, fragment, len(remaining) == 0); err != nil {
					return err
				}
			}
			l.mutex.Lock()
			l.largeAppends[item.message.Group] = slices.Delete(l.largeAppends[item.message.Group], 0, 1)
			l.mutex.Unlock()
		}
	}
	return ctx.Err()
}
