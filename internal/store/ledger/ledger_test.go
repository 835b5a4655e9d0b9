package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

const retention = 24 * time.Hour

// modelInvocation is the specification of one invocation.
type modelInvocation struct {
	event       string
	generation  uint64
	assignment  uint32
	attempt     uint32
	result      string
	completedAt time.Duration
}

// model applies random commands to a ledger and to a specification.
type model struct {
	ledger      *ledger.Ledger
	state       ledgertest.State
	now         time.Duration
	generations map[string]uint64
	invocations map[ledger.Key]*modelInvocation
}

// These names and IDs have equal concatenations, which the key encoding must keep apart.
var (
	functionGenerator = rapid.SampledFrom([]string{"a", "ab"})
	idGenerator       = rapid.SampledFrom([]string{"bc", "c", "\x00"})
)

func drawKey(t *rapid.T) ledger.Key {
	return ledger.Key{Function: functionGenerator.Draw(t, "function"), InvocationID: idGenerator.Draw(t, "id")}
}

// drawRun returns the invocation too if the run is its current one.
func (m *model) drawRun(t *rapid.T) (*wire.RunID, *modelInvocation) {
	key := drawKey(t)
	run := &wire.RunID{Function: key.Function, InvocationId: key.InvocationID, Assignment: rapid.Uint32Range(1, 3).Draw(t, "assignment")}
	if expected := m.invocations[key]; expected != nil && expected.result == "" && expected.assignment == run.Assignment {
		return run, expected
	}
	return run, nil
}

// SetFunction deletes the function at every fourth generation.
func (m *model) SetFunction(t *rapid.T) {
	version := &wire.Version{Function: functionGenerator.Draw(t, "function"), Generation: rapid.Uint64Range(1, 9).Draw(t, "generation")}
	m.generations[version.Function] = max(m.generations[version.Function], version.Generation)
	setFunction(m.ledger, m.state, &wire.SetFunctionRequest{Version: version, Deleted: version.Generation%4 == 0})
}

func (m *model) Accept(t *rapid.T) {
	key, event := drawKey(t), rapid.String().Draw(t, "event")
	if generation := m.generations[key.Function]; m.invocations[key] == nil && generation%4 != 0 {
		m.invocations[key] = &modelInvocation{event: event, generation: generation, assignment: 1, attempt: 1}
	}
	accept := &wire.LedgerCommand_Accept{Record: &wire.LedgerRecord{Function: key.Function, InvocationId: key.InvocationID}, Event: []byte(event)}
	outcome := m.ledger.Apply(m.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: accept}})
	require.Equal(t, m.invocations[key] == nil, outcome.Record == nil && outcome.Result == nil)
	require.Equal(t, ledger.Outcome{Record: outcome.Record, Result: outcome.Result}, outcome)
}

func (m *model) Move(t *rapid.T) {
	run, expected := m.drawRun(t)
	move := &wire.LedgerCommand_Move{Run: run, Rerun: rapid.Bool().Draw(t, "rerun")}
	if expected != nil {
		expected.assignment++
		if move.Rerun {
			expected.attempt++
		}
	}
	m.ledger.Apply(m.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Move_{Move: move}})
}

func (m *model) Complete(t *rapid.T) {
	run, expected := m.drawRun(t)
	body := rapid.StringN(1, 8, -1).Draw(t, "body")
	if expected != nil {
		expected.result, expected.completedAt = body, m.now
	}
	complete := &wire.LedgerCommand_Complete{Run: run, Result: &wire.Result{Body: []byte(body)}}
	m.ledger.Apply(m.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Complete_{Complete: complete}})
}

// AdvanceTime requires a result to last for the retention time, and at most half as long again.
func (m *model) AdvanceTime(t *rapid.T) {
	for range rapid.IntRange(1, 20).Draw(t, "hours") {
		m.now += time.Hour
		advance := &wire.LedgerCommand_AdvanceTime{ElapsedNs: int64(time.Hour), RetentionNs: int64(retention)}
		m.ledger.Apply(m.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_AdvanceTime_{AdvanceTime: advance}})
		for key, expected := range m.invocations {
			switch age := m.now - expected.completedAt; {
			case expected.result == "":
			case m.ledger.FindResult(m.state, key) == nil:
				require.Greater(t, age, retention)
				delete(m.invocations, key)
			default:
				require.Less(t, age, retention*3/2)
			}
		}
	}
}

func (m *model) Restart(t *rapid.T) {
	m.ledger = ledger.New()
	require.NoError(t, m.ledger.Load(m.state))
}

func (m *model) Check(t *rapid.T) {
	records := map[ledger.Key]*wire.LedgerRecord{}
	for _, record := range m.ledger.ListRecords() {
		records[ledger.GetRecordKey(record)] = record
		require.Contains(t, m.invocations, ledger.GetRecordKey(record))
	}
	expectedKeyCount := len(m.generations) + len(m.invocations) + len(records)
	require.InDelta(t, expectedKeyCount, len(m.state), 1, "only the metadata is stored besides")
	for key, expected := range m.invocations {
		event, hasEvent := ledger.ReadEvent(m.state, key)
		require.Equal(t, expected.result == "", hasEvent)
		require.Equal(t, expected.result == "", m.ledger.HasRecord(key))
		if record := records[key]; record != nil {
			require.Equal(t, *expected, modelInvocation{
				event: string(event), generation: record.Version.Generation, assignment: record.Assignment, attempt: record.Attempt,
			})
			continue
		}
		state := m.ledger.FindResult(m.state, key).GetState()
		require.Equal(t, expected.result, string(state.GetResult().GetBody()))
		require.Equal(t, expected.generation, state.Generation)
	}
}

func TestLedgerMatchesSpecification(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		t.Repeat(rapid.StateMachineActions(&model{
			ledger:      ledger.New(),
			state:       ledgertest.State{},
			generations: map[string]uint64{},
			invocations: map[ledger.Key]*modelInvocation{},
		}))
	})
}

func setFunction(shard *ledger.Ledger, state kv.ReadWriter, entry *wire.SetFunctionRequest) {
	shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: entry}})
}

func TestEqualGenerationOnlyAddsWorkingSets(t *testing.T) {
	shard, state := ledger.New(), ledgertest.State{}
	for _, count := range []int{1, 3, 2} {
		setFunction(shard, state, &wire.SetFunctionRequest{Version: &wire.Version{Function: "f", Generation: 1, WorkingSets: make([][]byte, count)}})
	}
	require.Len(t, shard.GetVersion("f").WorkingSets, 3)
}

func TestLoadRejectsAnotherFormat(t *testing.T) {
	metadata, err := proto.Marshal(&wire.LedgerMetadata{FormatVersion: 2})
	require.NoError(t, err)
	require.ErrorContains(t, ledger.New().Load(ledgertest.State{"m": metadata}), "format version is 2, expected 1")
}

// Each shard uses its latest grant in full, while its requests are applied in any order.
func TestGrantsNeverExceedCap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxConcurrency := rapid.Uint32Range(1, 100).Draw(t, "max concurrency")
		owner, state := ledger.New(), ledgertest.State{}
		var usableCounts [4]uint32
		var latestSequences [4]uint64
		for index := range rapid.IntRange(1, 50).Draw(t, "request count") {
			holding := &wire.PermitHolding{Shard: rapid.Uint32Range(0, 3).Draw(t, "shard"), Term: 1, Sequence: rapid.Uint64Range(1, 50).Draw(t, "sequence")}
			request := &wire.AcquirePermitsRequest{
				Function: "f", MaxConcurrency: maxConcurrency, Holding: holding, NeededCount: rapid.Uint32Range(0, 120).Draw(t, "needed"),
			}
			grant := &wire.LedgerCommand_GrantPermits{Request: request}
			grantedCount := owner.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_GrantPermits_{GrantPermits: grant}}).GrantedCount
			if holding.Sequence > latestSequences[holding.Shard] {
				latestSequences[holding.Shard], usableCounts[holding.Shard] = holding.Sequence, grantedCount
			} else {
				require.Zero(t, grantedCount)
			}
			require.LessOrEqual(t, usableCounts[0]+usableCounts[1]+usableCounts[2]+usableCounts[3], maxConcurrency, fmt.Sprint("request ", index))
			require.NoError(t, owner.Load(state))
		}
	})
}
