package calls

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// slowStore has a result of two parts, of which the second takes delay.
type slowStore struct {
	*fakeCluster
	grpc.ClientConnInterface
	delay time.Duration
}

func (slowStore) StartCall(_ uint32, _ transport.Class, _ *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	replies <- &wire.InvocationState{
		Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: &wire.Result{HandlerTimeNs: 1}, BodyReference: &wire.BodyReference{ByteCount: 2},
	}
	return func() {}
}

func (s slowStore) CallBulk(ctx context.Context, _ uint32, call func(context.Context, grpc.ClientConnInterface) (int, error)) error {
	_, err := call(ctx, s)
	return err
}

func (s slowStore) Invoke(ctx context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	if reply.(*wire.ResultPart).Data = []byte("1"); request.(*wire.ReadResultPartRequest).PartIndex > 0 {
		select {
		case <-time.After(s.delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// slowReader is a handler that takes a second for each part.
type slowReader struct{ *httptest.ResponseRecorder }

func (r slowReader) Write(part []byte) (int, error) {
	time.Sleep(time.Second)
	return r.ResponseRecorder.Write(part)
}

func TestWaitForAPartOfAResultIsAStall(t *testing.T) {
	for delay, expected := range map[time.Duration]runclock.CallLoss{
		0:               {},
		5 * time.Second: {Total: 5*time.Second - runclock.CallOverhead},
		time.Hour:       {Total: invoker.OutageTimeout - runclock.CallOverhead, Abandoned: invoker.OutageTimeout, Blocked: invoker.OutageTimeout},
	} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			store := slowStore{fakeCluster: f, delay: delay}
			f.server.invoker = invoker.New(invoker.Config{Router: store, Ledger: store})
			run := f.startRun(t, 0, nil)
			serve := func() {
				run.ServeHTTP(slowReader{httptest.NewRecorder()}, httptest.NewRequest(http.MethodPost, "/2015-03-31/functions/payment/invocations", nil))
			}
			if expected.Abandoned > 0 {
				require.PanicsWithValue(t, http.ErrAbortHandler, serve)
			} else {
				serve()
			}
			synctest.Wait()
			require.Equal(t, expected, run.MeasureFinalLoss(), delay)
		})
	}
}

// blockedReader is a handler that reads no body until isReading is closed.
type blockedReader struct {
	*httptest.ResponseRecorder
	isReading chan struct{}
}

func (r blockedReader) Write(part []byte) (int, error) {
	<-r.isReading
	return r.ResponseRecorder.Write(part)
}

func TestUnreadAnswerHoldsNoPayloadBudget(t *testing.T) {
	const callCount = 2 * maxPayloadBytes / api.MaxEventBytes
	for _, isNamed := range []bool{false, true} {
		runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
			run, isReading := f.startRun(t, 0, nil), make(chan struct{})
			var group sync.WaitGroup
			defer group.Wait()
			defer close(isReading)
			for index := range callCount {
				payload := strconv.Itoa(index) + strings.Repeat(" ", api.MaxEventBytes-1)
				request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/2015-03-31/functions/payment/invocations", strings.NewReader(payload))
				if isNamed {
					request.Header.Set("X-Amz-Durable-Execution-Name", "call-"+strconv.Itoa(index))
				}
				group.Go(func() { run.ServeHTTP(blockedReader{httptest.NewRecorder(), isReading}, request) })
				time.Sleep(2 * calleeTime)
				require.Len(t, f.listAcceptedIDs(), index+1, "isNamed=%t", isNamed)
			}
		})
	}
}
