package invoker

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// delayedLedger accepts each submit after replyDelay. The gateway pauses for pause just after it has sent the call.
type delayedLedger struct {
	scriptedLedger
	pause, replyDelay time.Duration
}

func (l *delayedLedger) StartCall(_ uint32, _ transport.Class, _ *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	reply := time.AfterFunc(l.replyDelay, func() { replies <- &wire.InvocationState{Status: statusAccepted} })
	time.Sleep(l.pause)
	return func() { reply.Stop() }
}

func TestDeadlineIsExtendedOnlyForALikelyReply(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		isStoreSilent, isWindowFull        bool
		utilization                        float64
		pause, replyDelay, expectedElapsed time.Duration
	}{
		"slow commit":                   {replyDelay: 41 * ms, expectedElapsed: 41 * ms},
		"no reply":                      {replyDelay: never, expectedElapsed: 42 * ms},
		"silent store":                  {isStoreSilent: true, replyDelay: 41 * ms, expectedElapsed: DecisionTimeout},
		"overload":                      {isWindowFull: true, replyDelay: 41 * ms, expectedElapsed: DecisionTimeout},
		"busy CPUs":                     {utilization: 0.7, replyDelay: 41 * ms, expectedElapsed: DecisionTimeout},
		"short pause":                   {isStoreSilent: true, pause: 40 * ms, replyDelay: 40*ms + readTime/2, expectedElapsed: 40*ms + readTime/2},
		"pause that ends just in time":  {pause: 47 * ms, replyDelay: never, expectedElapsed: 48 * ms},
		"long pause":                    {isStoreSilent: true, pause: 80 * ms, replyDelay: 87 * ms, expectedElapsed: 87 * ms},
		"long pause and a silent store": {isStoreSilent: true, pause: 80 * ms, replyDelay: never, expectedElapsed: 90 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			ledger := &delayedLedger{pause: test.pause, replyDelay: test.replyDelay}
			i := New(Config{Router: ledger, Ledger: ledger, HasRepliedSince: func(uint32, time.Time) bool { return !test.isStoreSilent }})
			window := admission.NewWindow(1, func() float64 { return test.utilization })
			ticket := window.Admit("f", 0)
			for test.isWindowFull && window.Admit("f", 0) != nil {
			}
			start := time.Now()
			_, err := i.Submit(admission.WithTicket(t.Context(), ticket), Request{Function: "f", ID: "id", Event: readEvent(t, i, "f", bytes.NewReader(nil))})
			require.Equal(t, test.expectedElapsed, time.Since(start), name)
			require.Equal(t, test.replyDelay == test.expectedElapsed, err == nil, name)
		})
	}
}

func TestRequestOutlastsALeadershipTransfer(t *testing.T) {
	const transferTime = 25 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		i, _ := newScriptedInvoker("TERM_ENDED " + strings.Repeat("NOT_LEADER ", int(transferTime/tryInterval)) + "+ACCEPTED")
		start := time.Now()
		require.Equal(t, "ACCEPTED", submit(t, i, Request{}, 2))
		require.LessOrEqual(t, time.Since(start), transferTime+tryInterval)
	})
}

// Other tenants pause a machine for 20 to 80 ms at a time; see journal/slow-machines.md. After these pauses the reply is still in time.
func TestFirstTryIsAcceptedInTimeOnMachinesThatPause(t *testing.T) {
	const pause, commitTime, promisedDecisionTime = 44 * time.Millisecond, 4 * time.Millisecond, 50 * time.Millisecond
	for name, ledger := range map[string]*delayedLedger{
		"two stores": {replyDelay: pause + commitTime},
		"gateway":    {pause: pause, replyDelay: pause + commitTime},
	} {
		t.Run(name, func(t *testing.T) {
			var status string
			var elapsed time.Duration
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				status = submit(t, New(Config{Router: ledger, Ledger: ledger}), Request{}, 2)
				elapsed = time.Since(start)
			})
			knownfailure.Expect(t, "a paused machine makes a first try unconfirmed or late", func(t require.TestingT) {
				require.Equal(t, "ACCEPTED", status)
				require.LessOrEqual(t, elapsed, promisedDecisionTime)
			})
		})
	}
}
