package calls

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// treeModel is a ledger and the handlers of one chain of calls. Each handler needs a success for every payload of its
// depth. A callee runs within its submit, so a seed determines the history.
type treeModel struct {
	fakeCluster
	t        *testing.T
	random   *rand.Rand
	payloads [][]string
	// faultCount is the number of faults left.
	faultCount int
	canExpire  bool
	// canReorder lets a handler make its calls in another order, after which hasReordered is set and runs may diverge.
	canReorder, hasReordered bool
	now                      int64
	results                  map[string]*wire.InvocationState
	// requestIDs has the ID of each logical call, by its path from the root, and paths is its inverse.
	requestIDs, paths map[string]string
	// submitRounds has the round in which each invocation was accepted.
	submitRounds map[string]string
	// openCall is the innermost call.
	openCall modelCall
	history  []string
}

type modelCall struct {
	path, round string
	// abandon is nil if the client waits for the answer.
	abandon func()
}

func (m *treeModel) check(isTrue bool, format string, values ...any) {
	if !isTrue {
		require.FailNow(m.t, fmt.Sprintf(format, values...), strings.Join(m.history, "\n"))
	}
}

func (m *treeModel) drawFault(name string, period int) bool {
	if m.faultCount == 0 || m.random.IntN(period) > 0 {
		return false
	}
	m.faultCount, m.history = m.faultCount-1, append(m.history, name)
	return true
}

func (m *treeModel) StartCall(_ uint32, _ transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	id, open := call.Submit.GetInvocationId()+call.Get.GetInvocationId(), m.openCall
	if submit := call.Submit; submit != nil && m.results[id] == nil && (open.abandon == nil || m.random.IntN(3) > 0) {
		for savedID, saved := range m.results {
			m.check(m.canExpire || string(saved.Result.Body) != open.path, "%s runs although %s has succeeded", id, savedID)
		}
		m.now++
		result := m.runRound(open.path, &wire.ReleaseRequest{
			Run: &wire.RunID{Function: submit.Function, InvocationId: id}, ArrivalUnixNs: m.now,
			CallDepth: submit.CallDepth, CallContext: submit.CallContext,
		})
		m.results[id] = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: result, CallerRound: submit.CallContext.GetCallerRound()}
		m.submitRounds[id], m.openCall = open.round, open
	}
	switch {
	case call.Submit != nil && open.abandon != nil:
		open.abandon()
	case m.results[id] == nil:
		replies <- &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION}
	default:
		replies <- m.results[id]
	}
	return func() {}
}

// runRound runs the handler until a run is not lost.
func (m *treeModel) runRound(path string, release *wire.ReleaseRequest) *wire.Result {
	id := GetRequestID(release)
	m.check(m.requestIDs[path] == "" || m.requestIDs[path] == id, "%s ran as %s and as %s", path, m.requestIDs[path], id)
	m.check(m.paths[id] == "" || m.paths[id] == path, "%s and %s share %s", path, m.paths[id], id)
	m.requestIDs[path], m.paths[id] = id, path
	release.Version = &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"callee"}}}
	answerIDs := map[string]string{}
	for {
		release.Attempt++
		m.history = append(m.history, fmt.Sprintf("%s runs as %s, attempt %d", path, release.Run.InvocationId, release.Attempt))
		run := m.server.NewCaller(release)
		_, err := run.LoadJournal(m.t.Context())
		require.NoError(m.t, err)
		ctx, expire := context.WithCancel(m.t.Context())
		// The handlers are sequential, so a call that waits for a recorded one may time out at once.
		run.StartClock(func() time.Duration { return time.Hour }, expire)
		hasSucceeded := m.runHandler(ctx, run, path, release, answerIDs) && !m.drawFault(path+" fails", 3)
		m.check(ctx.Err() == nil || m.hasReordered, "%s has waited for a recorded call until its timeout", path)
		expire()
		switch divergence := finishRun(m.t, run, nil); {
		case m.drawFault(path+" is lost", 5):
		case hasSucceeded:
			m.check(divergence == nil, "%s has diverged", path)
			return &wire.Result{Body: []byte(path)}
		default:
			return &wire.Result{Body: []byte("{}"), FunctionError: "Error"}
		}
	}
}

// runHandler ends with ctx. answerIDs has the invocations that have answered the round's earlier runs.
func (m *treeModel) runHandler(ctx context.Context, run Caller, path string, release *wire.ReleaseRequest, answerIDs map[string]string) (hasSucceeded bool) {
	payloads, successCounts, answerCounts := m.payloads[release.CallDepth], map[string]int{}, map[string]int{}
	if m.canReorder && m.drawFault(path+" reorders its calls", 3) {
		payloads, m.hasReordered = slices.Clone(payloads), true
		m.random.Shuffle(len(payloads), reflect.Swapper(payloads))
	}
	for _, payload := range payloads {
		call := modelCall{path: fmt.Sprintf("%s/%s.%d", path, payload, successCounts[payload]), round: fmt.Sprint(release.ArrivalUnixNs, release.RetryCount)}
		for {
			response := m.sendCall(ctx, run, payload, call)
			if response == nil {
				return false
			}
			id, answerKey := response.Header().Get("X-Amzn-Requestid"), fmt.Sprint(payload, "/", answerCounts[payload])
			m.check(m.canExpire || answerIDs[answerKey] == "" || answerIDs[answerKey] == id, "a rerun got %s in place of %s", id, answerIDs[answerKey])
			answerIDs[answerKey] = id
			answerCounts[payload]++
			if response.Header().Get("X-Amz-Function-Error") == "" {
				m.check(response.Body.String() == call.path, "%s got the result %s", call.path, response.Body)
				break
			}
			if (answerCounts[payload]+len(path))%2 == 0 { // Otherwise the next try records this failure.
				m.check(m.submitRounds[id] == call.round, "%s got the failure %s of an earlier round", call.path, id)
				return false
			}
		}
		successCounts[payload]++
	}
	return true
}

// sendCall returns nil if the handler ends before the call or before its answer.
func (m *treeModel) sendCall(runCtx context.Context, run Caller, payload string, call modelCall) *httptest.ResponseRecorder {
	if m.canExpire && m.drawFault("results expire", 6) {
		// Shards expire results independently. The mask selects them by a digit of the hash and the last digit.
		mask := m.random.Uint32() | m.random.Uint32()
		for id := range m.results {
			if mask>>((id[len("call-")]+id[len(id)-1])%32)&1 == 1 {
				delete(m.results, id)
				delete(m.journals.entries, id)
			}
		}
	}
	if m.drawFault(call.path+" is not sent", 12) {
		return nil
	}
	ctx, cancel := context.WithCancel(runCtx)
	defer cancel()
	if m.drawFault(call.path+" is abandoned", 8) {
		call.abandon = cancel
	}
	m.openCall = call
	response := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/2015-03-31/functions/callee/invocations", strings.NewReader(payload))
	request.Header.Set("Amz-Sdk-Invocation-Id", fmt.Sprint(m.random.Uint64()))
	run.ServeHTTP(response, request)
	if call.abandon != nil || runCtx.Err() != nil {
		synctest.Wait() // for the measurement of the abandoned call, which reads m.results
		return nil
	}
	return response
}

func TestEachCallOfATreeHasOneRequestID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(1500) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := &treeModel{
				t: t, random: random, payloads: make([][]string, 2+random.IntN(3)), faultCount: random.IntN(30), canExpire: seed%2 == 0, canReorder: seed >= 1000, now: 1,
				results: map[string]*wire.InvocationState{}, requestIDs: map[string]string{}, paths: map[string]string{}, submitRounds: map[string]string{},
				history: []string{fmt.Sprint("seed ", seed)},
			}
			for depth := range len(m.payloads) - 1 {
				for range 1 + random.IntN(3) {
					m.payloads[depth] = append(m.payloads[depth], fmt.Sprint(random.IntN(2)))
				}
			}
			m.server = &Server{invoker: invoker.New(invoker.Config{Router: m, Ledger: m}), journals: &m.journals, getClusterVersion: getLatestVersion, connect: func() {}}
			root := &wire.ReleaseRequest{Run: &wire.RunID{Function: "shop", InvocationId: "order-1"}, ArrivalUnixNs: 1, CallContext: &wire.CallContext{}}
			for result := m.runRound("", root); result.FunctionError != ""; result = m.runRound("", root) {
				// The journal of a reordered run can make every retry diverge.
				if root.RetryCount++; m.hasReordered && root.RetryCount == 10 {
					break
				}
				m.check(root.RetryCount < 100, "the retries make no progress")
			}
		}
	})
}
