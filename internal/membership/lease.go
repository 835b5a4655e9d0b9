package membership

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// renewalsPerLease leaves four fifths of a lease for a failover of the relay and the catalog.
	renewalsPerLease = 5
	// relayTimeout is how long a host waits for its relay before it renews directly.
	relayTimeout = 400 * time.Millisecond
	// catalogTimeout bounds one call to the catalog. It exceeds any useful renewal delay, so that an
	// overloaded catalog is not sent the same request twice.
	catalogTimeout = 5 * time.Second
)

// State is what a member knows about its own registration.
type State struct {
	// Epoch is zero while the member is not registered. Work of a previous epoch must be discarded.
	Epoch uint64
	Cell  string
	// Valid is false while the lease has lapsed. The same epoch may become valid again.
	Valid bool
}

// LeaseConfig configures a Lease.
type LeaseConfig struct {
	Endpoint *transport.Endpoint
	Router   router.GroupCaller
	// Members names the schedulers that relay a host's renewals and any member's extensions. Without it, renewals go directly and nothing is extended.
	Members *Watcher
	// Member describes the role. Its name and address default to the endpoint's.
	Member *wire.Member
	// InstanceID lets ReportExit end the epoch.
	InstanceID string
	// OnChange is called with each new state, one call at a time. It must return quickly.
	OnChange func(State)
	Logger   *slog.Logger
}

// Lease registers one role of this process and keeps its epoch alive.
type Lease struct {
	config LeaseConfig
	// relay and relayIndex, which selects among the cell's schedulers, are used only by Run.
	relay      relayClient
	relayIndex int

	// changeMu orders the calls of OnChange. It is taken before stateMu.
	changeMu sync.Mutex
	stateMu  sync.Mutex
	state    State
	expiry   time.Time
	// lapse reports the expiry.
	lapse *time.Timer
}

// NewLease returns a lease that is not registered yet.
func NewLease(config LeaseConfig) *Lease {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Member.Name = cmp.Or(config.Member.Name, config.Endpoint.Name())
	config.Member.Address = cmp.Or(config.Member.Address, config.Endpoint.Address())
	config.Member.SupportedVersion = config.Endpoint.GetSupportedVersion()
	l := &Lease{config: config, relay: relayClient{endpoint: config.Endpoint}}
	l.lapse = time.AfterFunc(math.MaxInt64, func() { l.update(func() (State, time.Time) { return l.state, l.expiry }) })
	return l
}

// State returns the current state. It reads the clock, so after a pause of the process it reports a
// lapse before OnChange does.
func (l *Lease) State() State {
	l.stateMu.Lock()
	defer l.stateMu.Unlock()
	state := l.state
	state.Valid = time.Now().Before(l.expiry)
	return state
}

// Run registers, renews, and registers again whenever the epoch has ended, until ctx ends.
func (l *Lease) Run(ctx context.Context) error {
	defer l.relay.close()
	defer l.lapse.Stop()
	for {
		registration, ok := l.register(ctx)
		if !ok {
			return nil
		}
		l.renewUntilEnded(ctx, State{Epoch: registration.Epoch, Cell: registration.Cell})
		l.update(func() (State, time.Time) { return State{}, time.Time{} })
		if !SleepWithJitter(ctx, retryDelay) {
			return nil
		}
		l.config.Logger.Warn("epoch has ended; registering again", "epoch", registration.Epoch)
	}
}

// register repeats the registration until it succeeds. It returns false if ctx ends first.
func (l *Lease) register(ctx context.Context) (response *wire.RegisterResponse, ok bool) {
	request := &wire.RegisterRequest{Member: l.config.Member, Nonce: rand.Uint64(), InstanceId: l.config.InstanceID}
	for loggedCode := codes.OK; ; {
		err := callMembership(ctx, l.config.Router, func(ctx context.Context, client wire.MembershipClient) (err error) {
			response, err = client.Register(ctx, request)
			return err
		})
		if err == nil {
			return response, true
		}
		if !SleepWithJitter(ctx, retryDelay) {
			return nil, false
		}
		if status.Code(err) != loggedCode {
			loggedCode = status.Code(err)
			l.config.Logger.Warn("registration failed; retrying", "role", request.Member.Role, "error", err)
		}
	}
}

// renewUntilEnded returns when the catalog has ended state's epoch or ctx ends.
func (l *Lease) renewUntilEnded(ctx context.Context, state State) {
	var extension sync.WaitGroup
	defer extension.Wait()
	extensionCtx, endExtension := context.WithCancel(ctx)
	defer endExtension()
	mayStartExtension := l.config.Members != nil
	request := &wire.RenewRequest{Epochs: []uint64{state.Epoch}}
	for useRelay := false; ; {
		// The catalog counts the lease from its receipt of the request, which is later than this.
		sentAt := time.Now()
		response, err := l.renew(ctx, request, state.Cell, useRelay)
		switch {
		case err != nil:
			if !SleepWithJitter(ctx, retryDelay) {
				return
			}
			useRelay = true
			continue
		case slices.Contains(response.EndedEpochs, state.Epoch):
			return
		}
		duration := time.Duration(response.LeaseMs) * time.Millisecond
		l.extend(state, sentAt.Add(duration))
		if mayStartExtension {
			mayStartExtension = false
			extension.Go(func() { l.extendWhileUnrenewed(extensionCtx, state, duration) })
		}
		select {
		case <-time.After(time.Until(sentAt.Add(duration / renewalsPerLease))):
			// A late renewal has no time left for a detour.
			useRelay = time.Since(sentAt) < duration/3
		case <-ctx.Done():
			return
		}
	}
}

// renew asks the relay first if useRelay is set, and then the catalog. While the catalog does not answer
// it goes on asking the relay, which may be the member's only path.
func (l *Lease) renew(ctx context.Context, request *wire.RenewRequest, cell string, useRelay bool) (*wire.RenewResponse, error) {
	directCtx, endDirect := context.WithCancel(ctx)
	defer endDirect()
	if useRelay {
		if response, ok := l.renewAtRelay(ctx, directCtx, request, cell); ok {
			return response, nil
		}
	}
	var directResponse *wire.RenewResponse
	directErr := make(chan error, 1)
	go func() {
		defer endDirect()
		var err error
		directResponse, err = renewAtCatalog(directCtx, l.config.Router, request)
		directErr <- err
	}()
	for SleepWithJitter(directCtx, relayTimeout/2) {
		if response, ok := l.renewAtRelay(ctx, directCtx, request, cell); ok {
			return response, nil
		}
	}
	err := <-directErr
	return directResponse, err
}

// renewAtRelay fails if the member has no relay. After a failure, the next call asks the cell's other scheduler.
// The stream that it opens lasts as long as streamCtx.
func (l *Lease) renewAtRelay(streamCtx, callCtx context.Context, request *wire.RenewRequest, cell string) (*wire.RenewResponse, bool) {
	if cell == "" || l.config.Members == nil {
		return nil, false
	}
	relays := l.config.Members.View().ListRelays(cell, l.config.Endpoint.Address())
	if len(relays) == 0 {
		return nil, false
	}
	callCtx, cancel := context.WithTimeout(callCtx, relayTimeout)
	defer cancel()
	response, err := l.relay.renew(streamCtx, callCtx, relays[l.relayIndex%len(relays)].Address, request)
	if err != nil {
		l.relayIndex++
	}
	return response, err == nil
}

func (l *Lease) getExpiry() time.Time {
	l.stateMu.Lock()
	defer l.stateMu.Unlock()
	return l.expiry
}

// extend never shortens the lease, because the answers of the catalog and of the shards can pass each other.
func (l *Lease) extend(state State, expiry time.Time) {
	l.update(func() (State, time.Time) {
		return state, slices.MaxFunc([]time.Time{l.expiry, expiry}, time.Time.Compare)
	})
}

// update stores the state and expiry that next returns under stateMu, and reports a change.
func (l *Lease) update(next func() (State, time.Time)) {
	l.changeMu.Lock()
	defer l.changeMu.Unlock()
	l.stateMu.Lock()
	previous := l.state
	l.state, l.expiry = next()
	l.state.Valid = time.Now().Before(l.expiry)
	current := l.state
	if current.Valid {
		l.lapse.Reset(time.Until(l.expiry))
	}
	l.stateMu.Unlock()
	if current != previous && l.config.OnChange != nil {
		l.config.OnChange(current)
	}
}

// Leave drains the current epoch for good, and returns it.
func (l *Lease) Leave(ctx context.Context) (epoch uint64, err error) {
	state := l.State()
	if !state.Valid {
		return 0, errors.New("the member holds no lease")
	}
	return state.Epoch, callMembership(ctx, l.config.Router, func(ctx context.Context, client wire.MembershipClient) error {
		_, err := client.Leave(ctx, &wire.LeaveRequest{Epoch: state.Epoch})
		return err
	})
}

// ReportExit ends the epochs that were registered with instanceID, without a wait for their leases. The
// caller must have seen that process exit.
func ReportExit(ctx context.Context, groups router.GroupCaller, instanceID string) error {
	return callMembership(ctx, groups, func(ctx context.Context, client wire.MembershipClient) error {
		_, err := client.ReportExit(ctx, &wire.ExitReport{InstanceId: instanceID})
		return err
	})
}

// FinishDrain reports that the named gateway holds no request from before the drain that its member's OpenDrainId named.
func FinishDrain(ctx context.Context, groups router.GroupCaller, name string, openDrainID uint64) error {
	return callMembership(ctx, groups, func(ctx context.Context, client wire.MembershipClient) error {
		_, err := client.FinishDrain(ctx, &wire.FinishDrainRequest{Name: name, OpenDrainId: openDrainID})
		return err
	})
}

func renewAtCatalog(ctx context.Context, groups router.GroupCaller, request *wire.RenewRequest) (response *wire.RenewResponse, err error) {
	err = callMembership(ctx, groups, func(ctx context.Context, client wire.MembershipClient) (err error) {
		response, err = client.Renew(ctx, request)
		return err
	})
	return response, err
}

func callMembership(ctx context.Context, groups router.GroupCaller, call func(context.Context, wire.MembershipClient) error) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return groups.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		return call(ctx, wire.NewMembershipClient(conn))
	})
}
