package invoker

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/wire"
)

// partSource answers every read with a part of zeros, after a delay that would make a client count as slow.
type partSource struct {
	ShardRouter
	grpc.ClientConnInterface
}

func (partSource) ShardFor(string, string) uint32 { return 1 }

func (s partSource) CallBulk(ctx context.Context, _ uint32, call func(context.Context, grpc.ClientConnInterface) (int, error)) error {
	_, err := call(ctx, s)
	return err
}

func (partSource) Invoke(_ context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	time.Sleep(2 * slowTransferTime)
	reply.(*wire.ResultPart).Data = make([]byte, progressStepBytes)
	return nil
}

// stalledClient blocks every write until a deadline is set.
type stalledClient struct {
	http.ResponseWriter
	aborted chan struct{}
}

func (c stalledClient) Write([]byte) (int, error) {
	<-c.aborted
	return 0, io.ErrClosedPipe
}

func (c stalledClient) SetWriteDeadline(time.Time) error {
	close(c.aborted)
	return nil
}

func TestStalledClientYieldsItsLoadedResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteCount = 4 * progressStepBytes
		invoker := New(Config{Router: partSource{}})
		invoker.budget = newMemoryBudget(parsedResultFactor * byteCount)
		state := &wire.InvocationState{Result: &wire.Result{}, BodyReference: &wire.BodyReference{ByteCount: byteCount}}
		recorder, done := httptest.NewRecorder(), make(chan error)
		go func() {
			time.Sleep(time.Millisecond)
			result, err := invoker.LoadResult(t.Context(), recorder, "f", "second", state)
			if err == nil {
				result.Send(result.Body)
				result.Release()
			}
			done <- err
		}()
		client := stalledClient{aborted: make(chan struct{})}
		stalled, err := invoker.LoadResult(t.Context(), client, "f", "first", state)
		require.NoError(t, err)
		require.False(t, stalled.isEvicted.Load(), "evicted while the store was slow")
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { stalled.Send(stalled.Body) })
		stalled.Release()
		require.NoError(t, <-done)
		require.Equal(t, byteCount, recorder.Body.Len())
		require.EqualValues(t, parsedResultFactor*byteCount, invoker.budget.freeBytes)
	})
}
