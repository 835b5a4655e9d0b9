package invoker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/auth"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

var (
	accepted  = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED}
	refused   = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_REFUSED}
	completed = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: &wire.Result{Body: []byte("done")}}
	errReset  = status.Error(codes.Unavailable, "connection reset")
)

// scriptedShard answers each read with the next reply, a state or an error, and then stays silent.
type scriptedShard struct {
	ShardRouter
	grpc.ClientStream
	ctx     context.Context
	replies []any
}

func (*scriptedShard) ShardCount() int                { return 1 }
func (*scriptedShard) ShardFor(string, string) uint32 { return 1 }
func (*scriptedShard) SendMsg(any) error              { return nil }
func (*scriptedShard) CloseSend() error               { return nil }

func (s *scriptedShard) Call(ctx context.Context, _ uint32, call func(context.Context, grpc.ClientConnInterface) error) error {
	for s.ctx = ctx; ; {
		if err := call(ctx, s); status.Code(err) != codes.Unavailable {
			return err
		}
	}
}

func (s *scriptedShard) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return s, nil
}

func (s *scriptedShard) Invoke(_ context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	return s.RecvMsg(reply)
}

func (s *scriptedShard) RecvMsg(message any) error {
	if len(s.replies) == 0 {
		<-s.ctx.Done()
		return s.ctx.Err()
	}
	reply := s.replies[0]
	s.replies = s.replies[1:]
	if err, ok := reply.(error); ok {
		return err
	}
	proto.Merge(message.(proto.Message), reply.(proto.Message))
	return nil
}

func newTestInvoker(shards ShardRouter) *Invoker { return New(shards, nil, auth.Tokens{}, nil) }

func readEvent(i *Invoker, function string, body io.Reader) (*Event, error) {
	return i.ReadEvent(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", body), function)
}

func TestSubmit(t *testing.T) {
	const wait = time.Minute
	for name, test := range map[string]struct {
		replies         []any
		expectedState   *wire.InvocationState // nil when unconfirmed
		expectedElapsed time.Duration
	}{
		"silent leader":                    {nil, nil, decisionTimeout},
		"refusal after a redirect":         {[]any{router.NotLeaderError(1), refused}, refused, 0},
		"refusal after an unknown outcome": {[]any{errReset, refused}, nil, 0},
		"result":                           {[]any{accepted, completed}, completed, 0},
		"result from the next leader":      {[]any{accepted, errReset, completed}, completed, 0},
		"no result within the wait":        {[]any{accepted}, accepted, wait},
		"no leader after acceptance":       {[]any{accepted, errReset}, accepted, wait + readTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				i := newTestInvoker(&scriptedShard{replies: test.replies})
				event, err := readEvent(i, "f", bytes.NewReader([]byte("{}")))
				require.NoError(t, err)
				defer time.Sleep(probeTimeout)
				start := time.Now()
				outcome, err := i.Submit(t.Context(), Request{Function: "f", ID: "id", Event: event, Wait: wait})
				require.Equal(t, test.expectedElapsed, time.Since(start))
				if test.expectedState == nil {
					require.ErrorAs(t, err, new(*UnconfirmedError))
					return
				}
				require.NoError(t, err)
				require.Equal(t, test.expectedState.Status, outcome.Status)
			})
		})
	}
}

func TestURLRequestEndsInAnErrorOnlyAfterALongOutage(t *testing.T) {
	denied := &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION}
	unknown := &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION}
	for name, test := range map[string]struct {
		replies       []any
		expectedState *wire.InvocationState // nil when unconfirmed
	}{
		"silent leader":                     {nil, nil},
		"refusal":                           {[]any{refused}, refused},
		"refusals after an unknown outcome": {[]any{errReset, refused, refused, completed}, completed},
		"URL closed after an acceptance":    {[]any{errReset, denied, completed}, completed},
		"URL closed before any acceptance":  {[]any{errReset, denied, unknown}, denied},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				i := newTestInvoker(&scriptedShard{replies: test.replies})
				event, err := readEvent(i, "f", bytes.NewReader([]byte("{}")))
				require.NoError(t, err)
				defer time.Sleep(probeTimeout)
				start := time.Now()
				outcome, err := i.Submit(t.Context(), Request{
					Function: "f", ID: "id", IsIDGenerated: true, Event: event, Wait: time.Minute, CallerKind: wire.CallerKind_CALLER_KIND_ANONYMOUS_URL,
				})
				require.Equal(t, test.expectedState.GetStatus(), outcome.GetStatus())
				require.Equal(t, test.expectedState == nil, err != nil)
				require.Equal(t, test.expectedState == nil, time.Since(start) >= outageTimeout)
			})
		})
	}
}

func TestOneFunctionCannotTakeTheWholeBudget(t *testing.T) {
	i := newTestInvoker(&scriptedShard{})
	body := make([]byte, 1<<20)
	var events []*Event
	for {
		event, err := readEvent(i, "large-events", bytes.NewReader(body))
		if err != nil {
			require.ErrorAs(t, err, new(*UnconfirmedError))
			break
		}
		events = append(events, event)
	}
	require.Len(t, events, eventBudgetBytes/2/len(body))

	event, err := readEvent(i, "other", bytes.NewReader(body))
	require.NoError(t, err)
	for _, event := range append(events, event) {
		event.Release()
	}
	require.EqualValues(t, eventBudgetBytes, i.budget.freeBytes)
	require.Empty(t, i.budget.bytesByAccount)
}

func TestEventOfUnknownLengthIsReadWholeOrRefused(t *testing.T) {
	i := newTestInvoker(&scriptedShard{})
	rapid.Check(t, func(t *rapid.T) {
		boundary := rapid.SampledFrom([]int{1, smallEventBytes, 4 * smallEventBytes, api.MaxEventBytes}).Draw(t, "boundary")
		body := bytes.Repeat([]byte{'x'}, boundary+rapid.IntRange(-1, 1).Draw(t, "delta"))
		event, err := readEvent(i, "f", io.MultiReader(bytes.NewReader(body)))
		if len(body) > api.MaxEventBytes {
			require.ErrorAs(t, err, new(*http.MaxBytesError))
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(body, event.Bytes()))
			require.Equal(t, sha256.Sum256(body), [sha256.Size]byte(event.hasher.Sum(nil)))
			event.Release()
		}
		require.EqualValues(t, eventBudgetBytes, i.budget.freeBytes)
	})
}
