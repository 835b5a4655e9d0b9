package invoker

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// scriptedLedger treats each call as the next step of its script says, and then stays silent. A step is a
// comma-separated list of replies, or "unsent". A step that starts with "+" is in a new term.
type scriptedLedger struct {
	ShardRouter
	steps   []string
	term    uint64
	submits []*wire.SubmitRequest
}

func (*scriptedLedger) ShardCount() int                { return 1 }
func (*scriptedLedger) ShardFor(string, string) uint32 { return 1 }

func (l *scriptedLedger) StartCall(_ uint32, _ transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	var step string
	if len(l.steps) > 0 {
		step, l.steps = l.steps[0], l.steps[1:]
	}
	if step == "unsent" {
		return nil
	}
	step, isNewTerm := strings.CutPrefix(step, "+")
	if isNewTerm {
		l.term++
	}
	if call.Term = l.term; call.Submit != nil {
		l.submits = append(l.submits, proto.CloneOf(call.Submit))
	}
	for name := range strings.FieldsFuncSeq(step, func(character rune) bool { return character == ',' }) {
		state := &wire.InvocationState{Status: wire.InvocationStatus(wire.InvocationStatus_value["INVOCATION_STATUS_"+name])}
		if state.Status == statusCompleted {
			state.Result = &wire.Result{}
		}
		replies <- state
	}
	return func() {}
}

func newScriptedInvoker(script string) (*Invoker, *scriptedLedger) {
	ledger := &scriptedLedger{steps: strings.Fields(script), term: 1}
	return New(Config{Router: ledger, Ledger: ledger}), ledger
}

func readEvent(t require.TestingT, i *Invoker, function string, body io.Reader) *Event {
	event, err := i.ReadEvent(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", body), EventOptions{Account: function})
	require.NoError(t, err)
	return event
}

// submit returns the outcome's status without its prefix, or "unconfirmed".
func submit(t *testing.T, i *Invoker, request Request, eventBytes int) string {
	request.Function, request.ID, request.Event = "f", "id", readEvent(t, i, "f", bytes.NewReader(make([]byte, eventBytes)))
	defer request.Event.Release()
	outcome, err := i.Submit(t.Context(), request)
	if err != nil {
		require.ErrorAs(t, err, new(*UnconfirmedError))
		return "unconfirmed"
	}
	return strings.TrimPrefix(outcome.Status.String(), "INVOCATION_STATUS_")
}

// requireElapsed is exact, except for the random backoff of a script that repeats a try and meets no deadline.
func requireElapsed(t *testing.T, start time.Time, expected time.Duration, script string) {
	isRepeated := strings.Contains(script, "TERM_ENDED") || strings.Contains(script, "NOT_LEADER") || strings.Contains(script, "unsent") ||
		strings.Contains(script, "SHED ")
	if expected == 0 && isRepeated {
		require.Less(t, time.Since(start), DecisionTimeout-minTryTime, script)
	} else {
		require.Equal(t, expected, time.Since(start), script)
	}
}

func TestSubmit(t *testing.T) {
	const wait = time.Minute
	keyed, generated := Request{Wait: wait}, Request{Wait: wait, IsIDGenerated: true}
	form := Request{Wait: wait, IsIDGenerated: true, CallerKind: wire.CallerKind_CALLER_KIND_ANONYMOUS_URL}
	keyedForm := Request{Wait: wait, CallerKind: wire.CallerKind_CALLER_KIND_ANONYMOUS_URL}
	noLeader := strings.Repeat("unsent ", 20)
	for name, test := range map[string]struct {
		request          Request
		script, expected string
		// expectedElapsed is zero for a request that takes only its backoff.
		expectedElapsed time.Duration
	}{
		"silent leader":                    {generated, "", "unconfirmed", DecisionTimeout},
		"no leader":                        {keyed, noLeader, "unconfirmed", 0},
		"no leader for a generated ID":     {generated, noLeader, "REFUSED", 0},
		"shed by the store":                {keyed, "SHED", "unconfirmed", 0},
		"generated ID shed by the store":   {generated, "SHED", "REFUSED", 0},
		"shed after an open try":           {generated, "TERM_ENDED +SHED", "unconfirmed", 0},
		"refusal after a redirect":         {keyed, "NOT_LEADER REFUSED", "REFUSED", 0},
		"refusal in an open try's term":    {generated, "TERM_ENDED REFUSED", "unconfirmed", 0},
		"refusal after an open try's term": {keyed, "TERM_ENDED +REFUSED", "REFUSED", 0},
		"result":                           {keyed, "ACCEPTED,COMPLETED", "COMPLETED", 0},
		"result from the next leader":      {keyed, "ACCEPTED,TERM_ENDED +ACCEPTED,TERM_ENDED +COMPLETED", "COMPLETED", 0},
		"no result within the wait":        {keyed, "ACCEPTED", "ACCEPTED", wait},
		"no leader after acceptance":       {keyed, "ACCEPTED,TERM_ENDED", "ACCEPTED", wait + readTimeout},
		"form with a silent leader":        {form, "", "unconfirmed", OutageTimeout},
		"form that is refused":             {form, "REFUSED", "REFUSED", 0},
		"form with a key that is shed":     {keyedForm, "SHED SHED COMPLETED", "COMPLETED", 0},
		"form refused in an open term":     {form, "TERM_ENDED REFUSED COMPLETED", "COMPLETED", 0},
		"form shed after an open try":      {form, "TERM_ENDED +SHED REFUSED", "REFUSED", 0},
		"URL closed after an acceptance":   {form, "TERM_ENDED UNKNOWN_FUNCTION ACCEPTED COMPLETED", "COMPLETED", 0},
		"URL closed before any acceptance": {form, "TERM_ENDED UNKNOWN_FUNCTION UNKNOWN_INVOCATION", "UNKNOWN_FUNCTION", 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				i, _ := newScriptedInvoker(test.script)
				start := time.Now()
				require.Equal(t, test.expected, submit(t, i, test.request, 2))
				requireElapsed(t, start, test.expectedElapsed, test.script)
				require.EqualValues(t, budgetBytes, i.budget.freeBytes)
			})
		})
	}
}

// A try that ended without a reply may be accepted until a leader of a later term has refused the ID.
func TestRefusedRequestHasNoTryThatCanStillBeAccepted(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		steps := rapid.SliceOfN(rapid.StringMatching(`unsent|\+?(NOT_LEADER|TERM_ENDED|SHED|REFUSED)`), 1, 6).Draw(r, "steps")
		request := Request{IsIDGenerated: rapid.Bool().Draw(r, "isGenerated"), CallerKind: wire.CallerKind(rapid.IntRange(0, 1).Draw(r, "callerKind"))}
		var ledger *scriptedLedger
		var outcome string
		synctest.Test(t, func(t *testing.T) {
			var i *Invoker
			i, ledger = newScriptedInvoker(strings.Join(steps, " "))
			outcome = submit(t, i, request, 2)
		})
		isOpenInTerm, isOpenEarlier, isLookedUp := false, false, false
		for _, step := range steps[:len(steps)-len(ledger.steps)] {
			if strings.HasPrefix(step, "+") {
				isOpenInTerm, isOpenEarlier = false, isOpenEarlier || isOpenInTerm
			}
			isLookedUp = strings.HasSuffix(step, "REFUSED")
			isOpenInTerm, isOpenEarlier = isOpenInTerm || strings.HasSuffix(step, "TERM_ENDED"), isOpenEarlier && !isLookedUp
		}
		if outcome == "REFUSED" {
			require.True(r, !isOpenInTerm && !isOpenEarlier && (isLookedUp || request.IsIDGenerated))
		}
		for index, sent := range ledger.submits {
			require.Equal(r, request.IsIDGenerated && index == 0, sent.IsIdNew)
		}
	})
}

func TestLargeEventFollowsItsOfferAndOnlyThenGetsReplicationTime(t *testing.T) {
	const size = 4 * largeEventBytes
	for script, test := range map[string]struct {
		expected        string
		expectedSizes   []int
		expectedElapsed time.Duration
	}{
		"":                                {"unconfirmed", []int{0}, DecisionTimeout},
		"EVENT_NEEDED":                    {"unconfirmed", []int{0, size}, DecisionTimeout + size*replicationTimePerByte},
		"EVENT_NEEDED ACCEPTED":           {"ACCEPTED", []int{0, size}, 0},
		"TERM_ENDED REFUSED":              {"REFUSED", []int{0, 0}, 0},
		"EVENT_NEEDED TERM_ENDED REFUSED": {"unconfirmed", []int{0, size, 0}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			i, ledger := newScriptedInvoker(script)
			start := time.Now()
			require.Equal(t, test.expected, submit(t, i, Request{}, size), script)
			requireElapsed(t, start, test.expectedElapsed, script)
			var sizes []int
			for _, sent := range ledger.submits {
				require.EqualValues(t, size-len(sent.Event), sent.OfferedEventBytes)
				sizes = append(sizes, len(sent.Event))
			}
			require.Equal(t, test.expectedSizes, sizes, script)
		})
	}
}

func TestFunctionBeyondItsHalfOfTheBudgetGetsOnlyKnownResults(t *testing.T) {
	for _, eventBytes := range []int{2, 1 << 20} {
		i, ledger := newScriptedInvoker("COMPLETED REFUSED")
		body := make([]byte, eventBytes)
		var events []*Event
		for len(events) == 0 || !events[len(events)-1].IsShed() {
			events = append(events, readEvent(t, i, "f", bytes.NewReader(body)))
		}
		require.Len(t, events, budgetBytes/2/max(eventBytes, requestBytes)+1)

		require.Equal(t, "COMPLETED", submit(t, i, Request{}, eventBytes))
		require.Equal(t, "REFUSED", submit(t, i, Request{}, eventBytes))
		require.Equal(t, "REFUSED", submit(t, i, Request{IsIDGenerated: true}, eventBytes))
		require.Len(t, ledger.submits, 2, "a generated ID needs no lookup")
		for _, sent := range ledger.submits {
			require.True(t, sent.IsLookupOnly && sent.Event == nil)
			require.Equal(t, sha256.Sum256(body), [sha256.Size]byte(sent.RequestHash))
		}

		other := readEvent(t, i, "other", bytes.NewReader(body))
		require.False(t, other.IsShed())
		for _, event := range append(events, other) {
			event.Release()
		}
		require.EqualValues(t, budgetBytes, i.budget.freeBytes)
		require.Empty(t, i.budget.bytesByAccount)
	}
}

func TestEventOfUnknownLengthIsReadWholeOrRefused(t *testing.T) {
	i, _ := newScriptedInvoker("")
	rapid.Check(t, func(t *rapid.T) {
		boundary := rapid.SampledFrom([]int{1, smallEventBytes, 4 * smallEventBytes, api.MaxEventBytes}).Draw(t, "boundary")
		body := bytes.Repeat([]byte{'x'}, boundary+rapid.IntRange(-1, 1).Draw(t, "delta"))
		event, err := i.ReadEvent(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", io.MultiReader(bytes.NewReader(body))), EventOptions{})
		if len(body) > api.MaxEventBytes {
			require.ErrorAs(t, err, new(*http.MaxBytesError))
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(body, event.Bytes()))
			require.Equal(t, sha256.Sum256(body), [sha256.Size]byte(event.Hash()))
			event.Release()
		}
		require.EqualValues(t, budgetBytes, i.budget.freeBytes)
	})
}
