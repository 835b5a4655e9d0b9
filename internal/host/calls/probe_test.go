package calls

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/wire"
)

var releaseWrite = journal.Write{Destination: "database:5432", ByteCount: 7, SinceInput: time.Hour}

// runAtEachVersion runs test with the entries of the previous release, and with the current ones.
func runAtEachVersion(t *testing.T, test func(*testing.T, *fakeCluster)) {
	for _, version := range []uint32{clusterversion.V7, clusterversion.V8} {
		runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
			f.server.getClusterVersion = func() uint32 { return version }
			test(t, f)
			hasV8Entry := slices.ContainsFunc(f.journals.entries["order-1"], func(entry *wire.JournalEntry) bool {
				return entry.GetClosure() != nil || entry.GetCall().GetRecordsClosures() || entry.GetWrite().GetFingerprint() != 0 || entry.GetWrite().GetFollowsInput() ||
					len(entry.StepMs) > 0
			})
			require.False(t, hasV8Entry && version < clusterversion.V8)
		})
	}
}

// payBesideAWrite makes a write when the call is writeAge old.
func payBesideAWrite(t *testing.T, run Caller, writeAge time.Duration) (id string) {
	time.AfterFunc(writeAge, func() { assert.NoError(t, run.BeforeNetworkWrite(anyWrite)) })
	return sendPayload(t, run, "pay", time.Hour)
}

func TestTimeoutThatAProbeHasCausedHasNoEffect(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		time.Sleep(500 * time.Millisecond) // The rerun is ahead by this step, so its probe is extended.
		id := payBesideAWrite(t, first, 300*time.Millisecond)
		require.NotEmpty(t, sendPayload(t, first, "mail", time.Hour))
		run, hasExpired := f.startRun(t, 0, nil), make(chan struct{})
		run.StartClock(func() time.Duration { return 0 }, sync.OnceFunc(func() { close(hasExpired) }))
		require.Empty(t, sendPayload(t, run, "pay", 1100*time.Millisecond))
		var group sync.WaitGroup
		group.Go(func() { assert.Error(t, run.BeforeNetworkWrite(releaseWrite)) })
		<-hasExpired
		next := run.Restart()
		group.Wait()

		isReplay, err := next.LoadJournal(t.Context())
		require.NoError(t, err)
		require.True(t, isReplay)
		next.StartClock(func() time.Duration { return 0 }, func() {})
		startedAt := time.Now()
		require.Equal(t, id, sendPayload(t, next, "pay", 500*time.Millisecond))
		require.Equal(t, 400*time.Millisecond, time.Since(startedAt), "the recorded wait and its margin, without an extension")
		require.NotEmpty(t, sendPayload(t, next, "mail", time.Hour))
		require.Nil(t, next.Restart())
		require.Nil(t, finishRun(t, next, nil))
	})
}

func TestProbeRepeatsTheWaitUpToTheLastWrite(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, f *fakeCluster) {
		id := payBesideAWrite(t, f.startRun(t, 0, nil), 300*time.Millisecond)
		run, startedAt := f.startRun(t, 0, nil), time.Now()
		require.Equal(t, id, sendPayload(t, run, "pay", time.Hour))
		require.Equal(t, 400*time.Millisecond, time.Since(startedAt))
		require.Nil(t, run.Restart())
		require.Nil(t, finishRun(t, run, nil))
	})
}

func TestProbeEndsOnlyAfterTheThreadsHaveRun(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		time.AfterFunc(300*time.Millisecond, func() { assert.NoError(t, first.BeforeNetworkWrite(anyWrite)) })
		sendCall(t.Context(), first, "RequestResponse")
		run, startedAt := f.startRun(t, 0, nil), time.Now()
		ctx := runtimeapi.WithThreadWaiter(t.Context(), func(context.Context) { time.Sleep(time.Second) })
		require.Equal(t, http.StatusOK, sendCall(ctx, run, "RequestResponse").Code)
		require.Equal(t, 1400*time.Millisecond, time.Since(startedAt))
	})
}

func TestProbeEndsOnceTheRunHasMadeTheWriteEarlier(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		time.Sleep(time.Minute)
		id := payBesideAWrite(t, first, 300*time.Millisecond)
		run := f.startRun(t, 0, nil)
		require.NoError(t, run.BeforeNetworkWrite(anyWrite))
		require.Equal(t, id, sendPayload(t, run, "pay", 500*time.Millisecond))
		require.Nil(t, finishRun(t, run, nil))
	})
}

func TestLongProbeIsNeitherBlockedNorALossThatARerunAvoids(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		time.Sleep(3 * time.Minute)
		id := payBesideAWrite(t, first, 300*time.Millisecond)
		run := f.startRun(t, 0, nil)
		time.AfterFunc(150*time.Second, func() { assert.NoError(t, run.BeforeNetworkWrite(anyWrite)) })
		time.AfterFunc(2*time.Minute, func() {
			assert.Greater(t, run.GetLoss().Total, time.Minute)
			assert.Zero(t, run.GetLoss().Blocked)
		})
		require.Equal(t, id, sendPayload(t, run, "pay", time.Hour))
		require.Zero(t, run.MeasureFinalLoss().Total)
		require.Nil(t, finishRun(t, run, nil))
	})
}

func TestRerunAfterAnOptionalCallStopsItsClockAndDoesNotDiverge(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, f *fakeCluster) {
		for index := range 2 {
			run := f.startRun(t, 0, nil)
			require.Empty(t, sendPayload(t, run, "optional", 700*time.Millisecond))
			if index == 1 {
				require.Greater(t, run.GetLoss().Total, calleeTime/2)
			}
			for _, payload := range []string{"hold", "pay", "mail"} {
				require.NotEmpty(t, sendPayload(t, run, payload, time.Hour))
				require.NoError(t, run.BeforeNetworkWrite(anyWrite))
			}
			require.Nil(t, finishRun(t, run, nil))
		}
	})
}

func TestFailureAwaitsAQueuedCallOnlyIfTheRunHasNotGoneOnWithoutIt(t *testing.T) {
	for name, test := range map[string]struct {
		closesCall, releases bool
		raiseDelay           time.Duration
		isAwaited            bool
	}{
		"timeout":                     {closesCall: true, isAwaited: true},
		"timeout and release":         {closesCall: true, releases: true, raiseDelay: time.Second},
		"open timeout":                {isAwaited: true},
		"open timeout and release":    {releases: true},
		"open timeout after a branch": {releases: true, raiseDelay: time.Second, isAwaited: true},
	} {
		runAtEachVersion(t, func(t *testing.T, f *fakeCluster) {
			run := f.startRun(t, 0, nil)
			f.startDelay = time.Hour
			go sendPayload(t, run, "pay", map[bool]time.Duration{true: time.Second, false: time.Hour}[test.closesCall])
			time.Sleep(2 * time.Second)
			if test.releases {
				require.Equal(t, http.StatusAccepted, sendCall(t.Context(), run, "Event").Code)
			}
			time.Sleep(test.raiseDelay)
			loss := run.MeasureFinalLoss()
			run.Close()
			require.Equal(t, test.isAwaited, loss.Abandoned > 0, name)
			require.Equal(t, test.isAwaited, loss.Total > 0, name)
			require.Equal(t, test.isAwaited, len(run.ListUnansweredCalls()) > 0, name)
		})
	}
}

// The previous release has recorded a write at each tripling of a closed call's age, and no closure.
func TestJournalOfThePreviousReleaseWithAClosedCallReplays(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		require.Empty(t, sendPayload(t, f.startRun(t, 0, nil), "optional", calleeTime/2))
		f.journals.entries["order-1"][0].GetCall().RecordsClosures = false
		for _, ageMs := range []uint32{500, 2500, 9000} {
			write := &wire.JournalEntry{Kind: &wire.JournalEntry_Write{Write: &wire.JournalWrite{CallAgeMs: ageMs}}, WaitMs: ageMs, ElapsedMs: ageMs}
			f.journals.entries["order-1"] = append(f.journals.entries["order-1"], write)
		}
		time.Sleep(calleeTime)
		run := f.startRun(t, 0, nil)
		require.Empty(t, sendPayload(t, run, "optional", calleeTime/2))
		require.NoError(t, run.BeforeNetworkWrite(anyWrite))
		require.Nil(t, run.Restart())
		require.Nil(t, finishRun(t, run, nil))
	})
}

// The timeout comes too early to rule out a timer of the whole run. The slow branch then opens a connection for its second query.
func TestHeldReplyThatRepeatsAWriteRestartsTheRun(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		query := journal.Write{Destination: anyWrite.Destination, ByteCount: 40}
		first := f.startRun(t, 0, nil)
		time.Sleep(2 * time.Second)
		time.AfterFunc(300*time.Millisecond, func() { assert.NoError(t, first.BeforeNetworkWrite(query)) })
		sendPayload(t, first, "pay", time.Hour)

		var hasExpired atomic.Bool
		run := f.startRun(t, 0, nil)
		run.StartClock(func() time.Duration { return 0 }, func() { hasExpired.Store(true) })
		require.Empty(t, sendPayload(t, run, "pay", 1100*time.Millisecond))
		var group sync.WaitGroup
		group.Go(func() { assert.Error(t, run.BeforeNetworkWrite(releaseWrite)) })
		group.Go(func() {
			time.Sleep(time.Second)
			assert.False(t, hasExpired.Load())
			assert.NoError(t, run.BeforeNetworkWrite(journal.Write{Destination: query.Destination}))
			assert.Error(t, run.BeforeNetworkWrite(query))
		})
		time.Sleep(2 * time.Second)
		assert.NotNil(t, run.Restart())
		run.Close()
		group.Wait()
	})
}
