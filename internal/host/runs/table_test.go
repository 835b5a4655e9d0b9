package runs_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	epoch       = 7
	handlerTime = time.Minute

	running    = wire.ReleaseStatus_RELEASE_STATUS_RUNNING
	rejected   = wire.ReleaseStatus_RELEASE_STATUS_REJECTED
	wrongEpoch = wire.ReleaseStatus_RELEASE_STATUS_WRONG_EPOCH
	staleTerm  = wire.ReleaseStatus_RELEASE_STATUS_STALE_TERM
)

// fakeSandbox answers with its manifest hash after handlerTime.
type fakeSandbox struct {
	fixture *fixture
	version *wire.Version
	exited  context.Context
	exit    context.CancelFunc
}

func (s *fakeSandbox) Kill()     { s.exit() }
func (s *fakeSandbox) Freeze()   {}
func (s *fakeSandbox) WaitExit() { <-s.exited.Done() }

func (s *fakeSandbox) GetNetworkSetupTime() (total time.Duration) {
	s.fixture.update(func() { total = s.fixture.networkSetup })
	return total
}

func (s *fakeSandbox) StallTime() (stall time.Duration) {
	s.fixture.update(func() { stall = s.fixture.pageStall })
	return stall
}

func (s *fakeSandbox) Invoke(ctx context.Context, invocation runtimeapi.Invocation) (runtimeapi.Result, error) {
	if s.fixture.startErr != nil || s.fixture.hookError != "" {
		return runtimeapi.Result{FunctionError: s.fixture.hookError, FailedBeforeHandler: true}, s.fixture.startErr
	}
	s.fixture.update(func() { s.fixture.invocations = append(s.fixture.invocations, invocation) })
	deliveredAt := time.Now()
	invocation.OnDelivered(deliveredAt)
	select {
	case <-time.After(handlerTime + s.fixture.extraHandlerTime):
		return runtimeapi.Result{Body: append(make([]byte, s.fixture.paddingBytes), s.version.Manifest...), FunctionError: s.fixture.functionError, DeliveredAt: deliveredAt, EnteredAt: deliveredAt, Reusable: true, BecameIdle: s.fixture.becameIdle}, nil
	case <-ctx.Done():
		return runtimeapi.Result{}, context.Cause(ctx)
	case <-s.exited.Done():
		return runtimeapi.Result{}, errors.Join(errors.New("sandbox was killed"), s.fixture.killCause)
	}
}

type fixture struct {
	isOriginDown bool
	*runs.Table[*fakeSandbox]
	pool   *slots.Pool[*fakeSandbox]
	store  *store
	caller calls.Caller
	// These two are set before the first release.
	extraHandlerTime time.Duration
	paddingBytes     int

	mutex         sync.Mutex
	lease         membership.State
	isLedgerDown  bool
	pageStall     time.Duration
	networkSetup  time.Duration
	functionError string
	hookError     string
	startErr      error
	killCause     error
	isDraining    bool
	becameIdle    <-chan bool
	invocations   []runtimeapi.Invocation
	outcomes      []*wire.CompleteRequest
}

func (f *fixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fixture) setLease(state membership.State) {
	f.update(func() { f.lease = state })
	f.SetLease(state)
}

// store is the far end of one stream. It acknowledges outcomes while the ledger is up.
type store struct {
	fixture *fixture
	peer    *runs.Peer
	answers chan *wire.ReleaseResponse
	// reports holds the answers to probes.
	reports []*wire.RunReports
}

func (f *fixture) openStream(streamNumber uint64, terms map[uint32]uint64) *store {
	s := &store{fixture: f, answers: make(chan *wire.ReleaseResponse, 1)}
	s.peer = &runs.Peer{Sender: s}
	f.ExecuteCommands(s.peer, &wire.RunCommands{Probes: []*wire.RunProbe{{Id: 1, HostEpoch: epoch, StreamNumber: streamNumber, Terms: terms}}})
	return s
}

func (*store) Flush() {}

func (s *store) SendDeferred(message proto.Message) bool {
	f, reports := s.fixture, message.(*wire.RunReports)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case len(reports.Answers) > 0:
		s.answers <- reports.Answers[0]
	case len(reports.Outcomes) == 0:
		s.reports = append(s.reports, reports)
	case !f.isLedgerDown:
		f.outcomes = append(f.outcomes, reports.Outcomes[0])
		go f.ExecuteCommands(s.peer, &wire.RunCommands{AcknowledgedIds: []uint64{reports.Outcomes[0].Id}})
	}
	return true
}

func (f *fixture) getAnswer(request *wire.ReleaseRequest) *wire.ReleaseResponse {
	f.ExecuteCommands(f.store.peer, &wire.RunCommands{Releases: []*wire.ReleaseRequest{request}})
	return <-f.store.answers
}

func (f *fixture) release(request *wire.ReleaseRequest) wire.ReleaseStatus {
	return f.getAnswer(request).Status
}

func (f *fixture) RecordStart(*wire.Version)                 {}
func (f *fixture) Test(context.Context, *wire.Version) error { return nil }

func finishRuns() {
	time.Sleep(handlerTime + time.Second)
	synctest.Wait()
}

func newRequest(invocationID string) *wire.ReleaseRequest {
	return &wire.ReleaseRequest{
		Run:  &wire.RunID{Shard: 1, Function: "f", InvocationId: invocationID, Assignment: 1},
		Term: 5, HostEpoch: epoch, ReservationId: uint64(invocationID[0]), Attempt: 1,
		Version: &wire.Version{Manifest: make([]byte, chunk.HashSize), Config: &wire.FunctionConfig{}},
	}
}

// runWithTable runs test against a host with one slot.
func runWithTable(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{}
		f.pool = slots.New(slots.Config[*fakeSandbox]{
			Capacity: 1, OnChange: func(chunk.Hash) {},
			Restore: func(_ context.Context, version *wire.Version) (*fakeSandbox, error) {
				exited, exit := context.WithCancel(context.Background())
				return &fakeSandbox{f, version, exited, exit}, nil
			},
		})
		f.Table = runs.New(runs.Config[*fakeSandbox]{
			Name: "host-1", Slots: f.pool, Logger: slog.New(slog.DiscardHandler),
			GetLease:  func() (lease membership.State) { f.update(func() { lease = f.lease }); return lease },
			CanRun:    func(version *wire.Version) bool { return version.RequiredCpuFeatures == 0 },
			NewCaller: func(*wire.ReleaseRequest) calls.Caller { return f.caller },
			SelfTest:  f,
			WaitForOrigin: func(ctx context.Context, _ *wire.Version) bool {
				if f.isOriginDown {
					<-ctx.Done()
				}
				return false
			},
			IsDraining:   func() (isDraining bool) { f.update(func() { isDraining = f.isDraining }); return isDraining },
			StageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
		})
		f.setLease(membership.State{Epoch: epoch, Valid: true})
		f.store = f.openStream(1, nil)
		defer f.pool.Close()
		defer f.Close()
		test(t, f)
	})
}

func TestRepeatedReleaseRunsOnce(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		request := newRequest("a")
		first := f.getAnswer(request)
		require.Equal(t, time.Now().UnixNano(), first.StartedUnixNs)
		adoption := newRequest("a")
		adoption.Term++
		require.Equal(t, running, f.release(adoption))
		require.Equal(t, staleTerm, f.release(request))
		finishRuns()
		f.Tick()
		require.Equal(t, first.String(), f.getAnswer(adoption).String())
		require.Len(t, f.invocations, 1)
		require.Len(t, f.outcomes, 1)
	})
}

func TestIDRunsAgainUnderNewReservation(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		for range 2 {
			request := newRequest("a")
			request.ReservationId += uint64(len(f.outcomes))
			require.Equal(t, running, f.release(request))
			finishRuns()
		}
		require.Len(t, f.outcomes, 2)
	})
}

func TestRejectedReleaseNeverRuns(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		require.Equal(t, running, f.release(newRequest("a")))
		late := newRequest("b")
		require.Equal(t, rejected, f.release(late))
		finishRuns()
		require.Equal(t, rejected, f.release(late))
		late.Run.Assignment++
		require.Equal(t, running, f.release(late))
		finishRuns()
		require.False(t, f.outcomes[0].Result.Reused)
		require.True(t, f.outcomes[1].Result.Reused)
	})
}

func TestUnsuitableReleasesDoNotRun(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		otherEpoch, otherCPU := newRequest("a"), newRequest("b")
		otherEpoch.HostEpoch, otherCPU.Version.RequiredCpuFeatures = epoch-1, 1
		require.Equal(t, wrongEpoch, f.release(otherEpoch))
		require.Equal(t, rejected, f.release(otherCPU))
		f.setLease(membership.State{Epoch: epoch})
		require.Equal(t, rejected, f.release(newRequest("c")))
		require.Empty(t, f.invocations)
	})
}

func TestReleaseRunsItsOwnVersionNotTheReservedOne(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		request := newRequest("a")
		f.pool.Reserve(request.ReservationId, newRequest("a").Version, 0)
		request.Version.Manifest[0], request.Version.Config.NoReuse = 2, true
		require.Equal(t, running, f.release(request))
		finishRuns()
		require.Equal(t, request.Version.Manifest, f.outcomes[0].Result.Body)
		require.Zero(t, f.pool.GetCounts())
	})
}

func TestOutcomeIsResentAndHoldsNoSlot(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.isLedgerDown = true
		f.release(newRequest("a"))
		finishRuns()
		require.Zero(t, f.pool.GetCounts().Busy())
		f.update(func() { f.isLedgerDown = false })
		f.openStream(0, map[uint32]uint64{1: 5})
		f.openStream(9, map[uint32]uint64{1: 4, 2: 9})
		require.Empty(t, f.outcomes, "neither an older stream nor an older term takes the shard")

		next := f.openStream(2, map[uint32]uint64{1: 5})
		synctest.Wait()
		require.Len(t, f.outcomes, 1)
		require.NotZero(t, next.reports[0].BusyProbeId)
		require.NotZero(t, f.openStream(1, map[uint32]uint64{1: 6}).reports[0].IdleProbeId)
		require.Len(t, f.outcomes, 1)
	})
}

func TestRequestForTheBodyOfAnAcknowledgedOutcomeIsAnswered(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.release(newRequest("a"))
		finishRuns()
		f.ExecuteCommands(f.store.peer, &wire.RunCommands{RequestedBodyIds: []uint64{f.outcomes[0].Id}})
		synctest.Wait()
		require.Len(t, f.outcomes, 2)
		require.True(t, proto.Equal(&wire.CompleteRequest{Id: f.outcomes[0].Id}, f.outcomes[1]))
	})
}

func TestOmittedEventIsNeededOnlyForANewAssignment(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		repeat := newRequest("a")
		repeat.IsEventOmitted = true
		require.Equal(t, wire.ReleaseStatus_RELEASE_STATUS_EVENT_NEEDED, f.release(repeat))
		require.Equal(t, running, f.release(newRequest("a")))
		require.Equal(t, running, f.release(repeat))
		require.Len(t, f.invocations, 1)
	})
}

func TestKilledSandboxIsAPlatformError(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.release(newRequest("a"))
		f.pool.Reset()
		synctest.Wait()
		require.Nil(t, f.outcomes[0].Result)
		require.Contains(t, f.outcomes[0].PlatformError, "killed")
	})
}

func TestEndOfEpochAbandonsRuns(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.release(newRequest("a"))
		f.setLease(membership.State{Epoch: epoch + 1, Valid: true})
		finishRuns()
		require.Zero(t, f.pool.GetCounts())
		require.Empty(t, f.outcomes)
		require.Equal(t, wrongEpoch, f.release(newRequest("a")))
	})
}

func TestLapseAndPauseDoNotCountAgainstTimeout(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.release(newRequest("a"))
		getStallTime := f.invocations[0].StallTime
		tickFor := func(duration time.Duration) {
			for range duration / runs.TickInterval {
				time.Sleep(runs.TickInterval)
				f.Tick()
			}
		}
		tickFor(time.Second)
		require.Zero(t, getStallTime())
		f.setLease(membership.State{Epoch: epoch})
		tickFor(2 * time.Second)
		f.setLease(membership.State{Epoch: epoch, Valid: true})
		require.Equal(t, 2*time.Second, getStallTime())
		time.Sleep(3 * time.Second)
		require.Equal(t, 5*time.Second, getStallTime())
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, 5200*time.Millisecond, getStallTime())
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, 5220*time.Millisecond, getStallTime())
	})
}

func TestTimeoutOfARestorePollUsesNoAttempt(t *testing.T) {
	for startErr, usesAttempt := range map[error]bool{runtimeapi.ErrRestorePollTimeout: false, errors.New("sandbox failed"): true} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			f.startErr = startErr
			f.release(newRequest("a"))
			finishRuns()
			require.NotEmpty(t, f.outcomes[0].PlatformError)
			require.Equal(t, usesAttempt, !f.outcomes[0].IsHostFault)
		})
	}
}

func TestEarlyResultIsReportedWhileItsSandboxKeepsTheSlot(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		becameIdle := make(chan bool, 1)
		f.becameIdle = becameIdle
		f.release(newRequest("a"))
		finishRuns()
		require.True(t, f.invocations[0].MayReturnEarly)
		require.NotNil(t, f.outcomes[0].Result)
		require.Equal(t, 1, f.pool.GetCounts().Running)
		becameIdle <- true
		finishRuns()
		require.Equal(t, 1, f.pool.GetCounts().Idle)
	})
}
