package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/httplimit"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestStoppingGatewayReportsThatItsRequestsHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{config: Config{Roles: []string{api.RoleGateway}}, logger: slog.New(slog.DiscardHandler), limiter: httplimit.New(httplimit.ComputeLimits(1<<30, 1024))}
		request := n.limiter.Admit(httplimit.Account{}, nil, 0)
		time.Sleep(time.Second)
		n.drainStart.Store(new(time.Now()))
		n.shutDownHTTP.Store(new(func(context.Context) {
			time.Sleep(time.Minute + time.Millisecond) // It ends just after a poll.
			request.Release()
		}))
		running, stop := context.WithCancel(t.Context())
		go func() {
			defer stop()
			n.finishRequests(running)
		}()
		var answers []string
		for ; running.Err() == nil; time.Sleep(2500 * time.Millisecond) {
			state, err := infoServer{node: n}.GetDrainState(running, &wire.Empty{})
			require.NoError(t, err)
			answers = append(answers, state.RemainingWork)
		}
		require.Contains(t, answers[0], "serves 1 requests")
		require.Empty(t, answers[len(answers)-1])

		n.shutDownHTTP.Store(new(func(context.Context) {}))
		startTime := time.Now()
		n.finishRequests(t.Context())
		require.Zero(t, time.Since(startTime), "a gateway whose drain has finished stops at once")
	})
}
