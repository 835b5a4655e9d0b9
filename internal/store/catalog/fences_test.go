package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestSilentHostsEpochEndsOnlyAfterTheShardsHaveFencedIt(t *testing.T) {
	f := startFixture(t, time.Second)
	host, gateway := f.startHost("a"), f.startMember("b", &wire.Member{Role: wire.Role_ROLE_GATEWAY})
	f.ledger.update(func() { f.ledger.isFenceDown = true })
	host.endpoint.SetIsolated(true)
	f.waitUntil(func() bool { return !host.lease.State().Valid })
	gateway.endpoint.SetIsolated(true)
	f.waitUntil(func() bool { return f.members.View().IsEpochEnded(gateway.epoch) })
	require.False(t, f.members.View().IsEpochEnded(host.epoch))

	f.ledger.update(func() { f.ledger.isFenceDown = false })
	f.waitUntil(func() bool { return f.members.View().IsEpochEnded(host.epoch) })
	verdict, err := fence.Consult(t.Context(), f.router, []uint64{host.epoch, gateway.epoch + 1})
	require.NoError(t, err)
	require.Contains(t, verdict.FencedEpochs, host.epoch)
	require.NotContains(t, verdict.FencedEpochs, gateway.epoch+1)
}

func TestHostKeepsItsEpochWhileTheCatalogReachesNeitherItNorTheShards(t *testing.T) {
	f := startFixture(t, time.Second)
	host, gateway := f.startHost("a"), f.startMember("b", &wire.Member{Role: wire.Role_ROLE_GATEWAY})
	f.ledger.update(func() { f.ledger.isFenceDown = true })
	host.endpoint.SetIsolated(true)
	f.waitUntil(func() bool { return !host.lease.State().Valid })
	// The end of this later lease shows that the host's is overdue.
	gateway.endpoint.SetIsolated(true)
	f.waitUntil(func() bool { return f.members.View().IsEpochEnded(gateway.epoch) })

	host.endpoint.SetIsolated(false)
	f.waitUntil(func() bool { return host.lease.State().Valid || host.lease.State().Epoch != host.epoch })
	require.Equal(t, host.epoch, host.lease.State().Epoch)
}

func TestExtendedHostGetsOneMoreLeaseAfterEachRenewal(t *testing.T) {
	const lease = time.Minute
	f := startFixture(t, longLease)
	_, err := fence.Consult(t.Context(), f.router, []uint64{1})
	require.NoError(t, err)
	extendedEpochs, err := fence.Probe(t.Context(), f.router, []uint64{1, 2}, longLease)
	require.NoError(t, err)

	now, hosts := time.Now(), []*wire.Member{{Epoch: 1}, {Epoch: 2}}
	leases := newLeaseTable(lease, now)
	for range 2 {
		leases.renew([]uint64{1, 2}, func(uint64) bool { return true }, now)
		for _, expected := range [][]*wire.Member{hosts[1:], hosts} {
			now = now.Add(2 * lease)
			leases.postponeOnce(extendedEpochs, now)
			require.Equal(t, expected, leases.listOverdue(hosts, now))
		}
	}
}
