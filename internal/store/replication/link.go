package replication

import (
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// fragmentBytes is the size above which an append is sent in paced fragments.
	fragmentBytes = 64 << 10
	// maxLargeAppendCount bounds the queue of large appends. Raft repeats what is dropped.
	maxLargeAppendCount = 4096
)

var peerStreamOptions = transport.StreamOptions{HasShortRetransmissions: true}

// frameSender is the sending side of a transport.Stream.
type frameSender interface {
	Send(proto.Message) bool
	CountSegments() (sentCount, lostCount uint32)
	Close()
}

// peerLink is one connection to a store, which carries the messages of all groups in both directions. Its send
// methods never block and may drop a message. It is safe for concurrent use, and a nil link drops everything.
//
// Messages gather until flush, so that one iteration of the event loop is one frame.
//
// A large append is cut into fragments, which are paced below the link rate. Everything else passes
// between them, except later appends of the same group, whose order Raft needs for pipelining.
type peerLink struct {
	stream  frameSender
	metrics *metrics
	// hello is the peer's.
	hello *wire.PeerHello
	// isPreferred is set if the store with the lower ID has dialed. It decides between two links.
	isPreferred bool
	large       *mailbox[largeAppend]
	// fragments belongs to the goroutine that receives.
	fragments []byte
	// losses belongs to the event loop.
	losses lossMeter

	mutex   sync.Mutex
	pending wire.PeerFrame
	// largeAppends holds, by group, the appends that are in large or being sent.
	largeAppends map[uint32][]*raftpb.Message
}

type largeAppend struct {
	groupID uint32
	message *raftpb.Message
}

func newPeerLink(stream frameSender, metrics *metrics, hello *wire.PeerHello, isPreferred bool) *peerLink {
	return &peerLink{stream: stream, metrics: metrics, hello: hello, isPreferred: isPreferred, large: newMailbox[largeAppend](), largeAppends: map[uint32][]*raftpb.Message{}}
}

// sendDirectory sends at once, or ends the link. No message therefore overtakes the directory under which it was
// made, and whoever acknowledges a change of voters or receives the answer to a poll knows the stores involved.
func (l *peerLink) sendDirectory(directory *wire.StoreDirectory) {
	if l != nil && !l.stream.Send(&wire.PeerFrame{Directories: []*wire.StoreDirectory{directory}}) {
		l.stream.Close()
	}
}

func (l *peerLink) sendHeartbeat(heartbeat *wire.PeerHeartbeat) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending.Heartbeats = append(l.pending.Heartbeats, heartbeat)
}

func (l *peerLink) send(message *wire.GroupMessage) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending.Messages = append(l.pending.Messages, message)
}

func (l *peerLink) sendRaft(groupID uint32, message *raftpb.Message) {
	if l != nil && (message.GetType() != raftpb.MsgApp || !l.queueIfLarge(groupID, message)) {
		l.send(&wire.GroupMessage{Group: groupID, Raft: mustMarshal(message)})
	}
}

// queueIfLarge reports whether an append is large or follows a large one, and leaves it to sendLargeAppends if so.
func (l *peerLink) queueIfLarge(groupID uint32, message *raftpb.Message) bool {
	size := countEntryBytes(message.Entries)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queued := l.largeAppends[groupID]
	if size <= fragmentBytes && len(queued) == 0 {
		return false
	}
	// Raft repeats a probe after every heartbeat, long before a large one has arrived.
	isRepeat := slices.ContainsFunc(queued, func(other *raftpb.Message) bool {
		return other.GetTerm() == message.GetTerm() && other.GetIndex() == message.GetIndex() && len(other.Entries) >= min(len(message.Entries), 1)
	})
	if !isRepeat && len(queued) < maxLargeAppendCount {
		l.largeAppends[groupID] = append(queued, message)
		l.large.put(largeAppend{groupID, message})
	}
	return true
}

// flush sends the gathered messages.
func (l *peerLink) flush() {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flushLocked()
}

// flushLocked reports whether the stream took the messages.
func (l *peerLink) flushLocked() bool {
	isSent := len(l.pending.Messages)+len(l.pending.Heartbeats) == 0 || l.stream.Send(&l.pending)
	if !isSent {
		l.metrics.droppedMessages.Add(float64(len(l.pending.Messages)))
	}
	clear(l.pending.Messages)
	l.pending.Messages, l.pending.Heartbeats = l.pending.Messages[:0], nil
	return isSent
}

// sendLargeAppends runs until the stream ends. It adds one fragment to each write of the stream.
func (l *peerLink) sendLargeAppends(endpoint *transport.Endpoint, stream *transport.Stream) {
	defer stream.Close() // The receiver cannot tell that a fragment is missing.
	ctx, writeStarted := stream.Context(), make(chan struct{}, 1)
	stream.SetCollector(func() { notify(writeStarted) })
	notify(writeStarted)
	for items := l.large.take(ctx); items != nil; items = l.large.take(ctx) {
		for i, item := range items {
			items[i] = largeAppend{}
			for remaining := mustMarshal(item.message); len(remaining) > 0; {
				fragment := remaining[:min(len(remaining), fragmentBytes)]
				remaining = remaining[len(fragment):]
				if !waitForSignal(ctx, writeStarted) || endpoint.WaitToSend(ctx, transport.ClassFault, len(fragment)) != nil ||
					!l.sendFragment(item.groupID, fragment, len(remaining) == 0) {
					return
				}
			}
		}
	}
}

func (l *peerLink) sendFragment(groupID uint32, fragment []byte, isLast bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	message := &wire.GroupMessage{Fragment: fragment}
	if isLast {
		message = &wire.GroupMessage{Group: groupID, Raft: fragment, EndsFragments: true}
		l.largeAppends[groupID] = slices.Delete(l.largeAppends[groupID], 0, 1)
	}
	l.pending.Messages = append(l.pending.Messages, message)
	return l.flushLocked()
}

// receivedFrame is a frame whose Raft messages are decoded, at the indexes of their group messages.
type receivedFrame struct {
	*wire.PeerFrame
	raftMessages []*raftpb.Message
}

func (l *peerLink) decode(frame *wire.PeerFrame) (*receivedFrame, error) {
	received := &receivedFrame{PeerFrame: frame, raftMessages: make([]*raftpb.Message, len(frame.Messages))}
	for i, message := range frame.Messages {
		encoded := message.Raft
		if l.fragments = append(l.fragments, message.Fragment...); message.EndsFragments {
			encoded, l.fragments = append(l.fragments, encoded...), nil
		}
		if encoded == nil {
			continue
		}
		received.raftMessages[i] = &raftpb.Message{}
		if err := proto.Unmarshal(encoded, received.raftMessages[i]); err != nil {
			return nil, fmt.Errorf("decode message for group %d: %w", message.Group, err)
		}
	}
	return received, nil
}
