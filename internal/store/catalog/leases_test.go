package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// leaseFixture checks a table of two members, epochs 1 and 2, on a simulated clock.
type leaseFixture struct {
	table *leaseTable
	now   time.Time
}

func newLeaseFixture() *leaseFixture {
	now := time.Unix(1000, 0)
	return &leaseFixture{table: newLeaseTable(defaultLeaseDuration, now), now: now}
}

func (f *leaseFixture) renew(epochs ...uint64) []uint64 {
	return f.table.renew(epochs, func(uint64) bool { return true }, f.now)
}

// runUntilExpiry renews the given epochs at every check, and returns the time until one expires, or
// limit if none does.
func (f *leaseFixture) runUntilExpiry(limit time.Duration, renewed ...uint64) time.Duration {
	const step = defaultLeaseDuration / checksPerLease
	for elapsed := time.Duration(0); elapsed < limit; elapsed += step {
		if len(renewed) > 0 {
			f.renew(renewed...)
		}
		if len(f.table.takeExpired([]*wire.Member{{Epoch: 1}, {Epoch: 2}}, f.now)) > 0 {
			return elapsed
		}
		f.now = f.now.Add(step)
	}
	return limit
}

func TestNewLeaderGrantsAWholeLeaseAndExpiryIsFinal(t *testing.T) {
	f := newLeaseFixture()
	elapsed := f.runUntilExpiry(time.Minute, 2)
	require.Greater(t, elapsed, defaultLeaseDuration)
	require.Less(t, elapsed, 2700*time.Millisecond)
	require.Equal(t, []uint64{1}, f.renew(1, 2))
}

func TestStalledLeaderWaitsForDelayedRenewals(t *testing.T) {
	f := newLeaseFixture()
	f.runUntilExpiry(time.Second, 1, 2)
	f.now = f.now.Add(time.Minute)
	require.Equal(t, time.Second, f.runUntilExpiry(time.Second, 2))
	require.Empty(t, f.renew(1))
}

func TestLeaderThatHearsNobodySuspectsItselfForABoundedTime(t *testing.T) {
	elapsed := newLeaseFixture().runUntilExpiry(time.Minute)
	require.Greater(t, elapsed, maxSilentLeases*defaultLeaseDuration)
	require.Less(t, elapsed, (maxSilentLeases+1)*defaultLeaseDuration)
}

func TestLateRenewalsFromSeveralMembersPostponeExpiry(t *testing.T) {
	getExpiryAfterLateRenewals := func(lateEpochs ...uint64) time.Duration {
		f := newLeaseFixture()
		f.renew(lateEpochs...)
		f.runUntilExpiry(2*time.Second, 1, 2)
		f.renew(lateEpochs...)
		return f.runUntilExpiry(time.Minute, 2)
	}
	require.Less(t, getExpiryAfterLateRenewals(3), 2700*time.Millisecond)
	require.GreaterOrEqual(t, getExpiryAfterLateRenewals(3, 4), 2*defaultLeaseDuration)
}
