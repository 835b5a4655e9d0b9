package logexport

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/metadata"

	"github.com/burst-runtime/burst/internal/wire"
)

// A follower that is behind by either amount loses lines, so that it slows no function.
const (
	maxFollowerBytes    = 1 << 20
	maxFollowerMessages = 1024
)

// Followers implements wire.LogsServer. It is safe for concurrent use, and a nil one has no followers.
type Followers struct {
	wire.UnimplementedLogsServer
	// WaitToSend paces the messages on the host's link.
	WaitToSend func(ctx context.Context, byteCount int) error

	// all is replaced while mu is held, and never modified.
	mu  sync.Mutex
	all atomic.Pointer[[]*follower]
}

type follower struct {
	function                   string
	messages                   chan *wire.OutputLines
	pendingBytes, droppedCount atomic.Int64
}

// Attach returns stream, which may be nil, as one whose lines also reach the followers that the function has at the time.
func (f *Followers) Attach(stream *Stream, request *wire.ReleaseRequest) *Stream {
	if stream == nil {
		stream = &Stream{source: describeSource(request)}
	}
	stream.followers = f
	return stream
}

func (f *Followers) listAll() []*follower {
	if f == nil || f.all.Load() == nil {
		return nil
	}
	return *f.all.Load()
}

func (f *Followers) isFollowed(function string) bool {
	return slices.ContainsFunc(f.listAll(), func(other *follower) bool { return other.function == function })
}

func (f *Followers) publish(c *chunk) {
	for _, receiver := range f.listAll() {
		if receiver.function == c.stream.function && c.event != eventLinesDropped {
			receiver.offer(&wire.OutputLines{InvocationId: c.stream.invocationID, Manifest: c.stream.manifest, Text: []byte(c.text), IsNotice: c.event != ""})
		}
	}
}

func (r *follower) offer(lines *wire.OutputLines) {
	if r.pendingBytes.Add(int64(len(lines.Text))) <= maxFollowerBytes {
		select {
		case r.messages <- lines:
			return
		default:
		}
	}
	r.pendingBytes.Add(-int64(len(lines.Text)))
	r.droppedCount.Add(int64(1 + strings.Count(strings.TrimSuffix(string(lines.Text), "\n"), "\n")))
}

func (f *Followers) update(change func([]*follower) []*follower) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all.Store(new(change(slices.Clone(f.listAll()))))
}

// FollowOutput implements wire.LogsServer.
func (f *Followers) FollowOutput(request *wire.FollowOutputRequest, stream wire.Logs_FollowOutputServer) error {
	ctx, receiver := stream.Context(), &follower{function: request.Function, messages: make(chan *wire.OutputLines, maxFollowerMessages)}
	f.update(func(all []*follower) []*follower { return append(all, receiver) })
	defer f.update(func(all []*follower) []*follower {
		return slices.DeleteFunc(all, func(other *follower) bool { return other == receiver })
	})
	err := stream.SendHeader(metadata.MD{})
	for err == nil {
		var lines *wire.OutputLines
		if len(receiver.messages) == 0 && receiver.droppedCount.Load() > 0 || receiver.droppedCount.Load() > maxFollowerMessages {
			lines = &wire.OutputLines{IsNotice: true, Text: fmt.Appendf(nil, "%d lines were dropped, because the reader is too slow", receiver.droppedCount.Swap(0))}
		} else {
			select {
			case lines = <-receiver.messages:
				receiver.pendingBytes.Add(-int64(len(lines.Text)))
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err = f.WaitToSend(ctx, len(lines.Text)); err == nil {
			err = stream.Send(lines)
		}
	}
	return err
}
