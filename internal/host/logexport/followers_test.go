package logexport

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/burst-runtime/burst/internal/wire"
)

type followerStream struct {
	wire.Logs_FollowOutputServer
	ctx      context.Context
	received chan *wire.OutputLines
}

func (s followerStream) Context() context.Context   { return s.ctx }
func (followerStream) SendHeader(metadata.MD) error { return nil }

func (s followerStream) Send(lines *wire.OutputLines) error {
	s.received <- lines
	return nil
}

func TestSlowFollowerGetsOrIsToldOfEveryLineOfItsFunction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		followers := &Followers{WaitToSend: func(context.Context, int) error { return nil }}
		open := func(function string) *Stream {
			return followers.Attach(nil, &wire.ReleaseRequest{Run: &wire.RunID{Function: function}})
		}
		followed, other := open("followed"), open("other")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream := followerStream{ctx: ctx, received: make(chan *wire.OutputLines)}
		go followers.FollowOutput(&wire.FollowOutputRequest{Function: "followed"}, stream) //nolint:errcheck // It ends with ctx.
		synctest.Wait()

		const lineCount = 3 * maxFollowerMessages
		for range lineCount {
			followed.Append([]byte("two "))
			other.Append([]byte("secret\n"))
			followed.Append([]byte("parts\n"))
		}
		receivedCount, droppedCount := 0, 0
		for receivedCount+droppedCount < lineCount {
			if lines := <-stream.received; lines.IsNotice {
				var count int
				_, err := fmt.Fscan(strings.NewReader(string(lines.Text)), &count)
				require.NoError(t, err)
				droppedCount += count
			} else {
				require.Equal(t, "two parts\n", string(lines.Text))
				receivedCount++
			}
		}
		require.Equal(t, lineCount, receivedCount+droppedCount)
		require.Positive(t, droppedCount)
	})
}
