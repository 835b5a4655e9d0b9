package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// saleSettings describes one run of the benchmark's onsale profile on the machines of journal/sale-with-searches.md.
type saleSettings struct {
	hostCount, hostsPerMachine int
	// hasScaledOut lets nine in ten hosts join empty a minute before the sale.
	hasScaledOut bool
	// deployedIndex is the function that is deployed in mid-burst. The last three of the six are searches.
	deployedIndex int
	// isCold deploys without preseeding.
	isCold             bool
	waitsForSlowOwners bool
}

const (
	saleLeadIn, saleDuration = 10 * time.Second, 15 * time.Second
	// tailStoredBytes is mostly the interpreter.
	tailStoredBytes = 35e6
)

// appendSearchVersions adds the benchmark's three searches, of which the first takes most of the CPU time.
func (w *world) appendSearchVersions(versions []*wire.Version) []*wire.Version {
	for index, storedBytes := range []uint64{65 << 20, 124 << 20, 130 << 20} {
		versions = appendVersions(versions, len(versions)+1, largeWorkingSetBytes, storedBytes)
		w.searchCPUTimes[versions[len(versions)-1].Function] = []time.Duration{90, 10, 12}[index] * time.Millisecond
	}
	return versions
}

// newSaleScenario scales the traffic and the versions with the hosts. One machine in seven loses 40 to 70% of its CPU time.
func newSaleScenario(settings saleSettings) scenario {
	const joinedAt, start = 10 * time.Second, 70 * time.Second
	hosts := fleet{
		hostCount: settings.hostCount, hostsPerMachine: settings.hostsPerMachine, slotsPerHost: 256, coreCount: 8, planBytes: 1275e6,
		lateHostCount: settings.hostCount * 9 / 10 * countIf(settings.hasScaledOut), hasOtherTenants: true, installsAhead: true,
		waitsForSlowOwners: settings.waitsForSlowOwners,
		releaseTime:        10 * time.Millisecond, resultTime: 10 * time.Millisecond,
	}
	return scenario{fleet: hosts, run: func(w *world) (sale, tail []*invocation) {
		const saleCount = 6
		versions := appendVersions(w.appendSearchVersions(newHeapVersions()), 3*settings.hostCount, smallWorkingSetBytes, tailStoredBytes)
		w.storedUntil = joinedAt
		w.deployVersions(versions, !settings.isCold, 0)
		w.schedule(joinedAt, w.addLateHosts)
		drawSale, drawTail := w.drawUniform(versions[:saleCount]), w.drawZipf(versions[saleCount:])
		count := func(duration time.Duration) int { return int(duration.Seconds()) * settings.hostCount / 10 }
		w.addArrivals(count(saleLeadIn), start-saleLeadIn, saleLeadIn, time.Second, drawSale)
		tail = w.addArrivals(count(saleLeadIn+saleDuration), start-saleLeadIn, saleLeadIn+saleDuration, 20*time.Millisecond, drawTail)
		sale = w.addArrivals(20*settings.hostCount, start, saleDuration, time.Hour, drawSale)
		w.schedule(start+time.Second, func() { w.redeploy(versions[settings.deployedIndex], start) })
		w.schedule(start-saleLeadIn, w.resetTotals)
		w.scheduleArrivals()
		w.runUntil(start + saleDuration/2)
		sale = append(sale, w.crashBusiestHost()...)
		w.runUntil(start + saleDuration + time.Second)
		w.saveTotals()
		w.runUntil(start + saleDuration + 4*drainDuration)
		return sale, tail
	}}
}

// redeploy replaces previous once its successor is preseeded, and records the time of that relative to start.
func (w *world) redeploy(previous *wire.Version, start time.Duration) {
	next := proto.CloneOf(previous)
	next.Manifest, next.Generation = binary.BigEndian.AppendUint64(nil, ^placement.KeyOf(previous.Manifest)), previous.Generation+1
	commit := func() {
		if w.successors[previous] == nil {
			w.successors[previous], w.acknowledgedAt = next, w.elapsed-start
			w.publish(&wire.FunctionUpdate{Functions: []*wire.FunctionState{{Name: next.Function, Version: next}}})
		}
	}
	w.schedule(placement.PreseedTimeout, commit)
	w.preseed(next, func() { w.schedule(networkDelay, commit) })
}

// newSearchBurstScenario is the benchmark's burst profile with searches, or its cold profile if leadIn is zero.
func newSearchBurstScenario(leadIn time.Duration) scenario {
	hosts := denseFleet
	hosts.hasOtherTenants = true
	return scenario{fleet: hosts, run: func(w *world) (sale, tail []*invocation) {
		versions := w.appendSearchVersions(nil)
		w.deployVersions(versions, false, 0)
		return w.runBurst(leadIn, w.drawUniform(versions)), nil
	}}
}

func TestSaleOnSharedMachinesAfterScalingOut(t *testing.T) {
	t.Parallel()
	const hostCount = 224
	actual := simulate(defaultStrategy, newSaleScenario(saleSettings{hostCount: hostCount, hostsPerMachine: 8, hasScaledOut: true, deployedIndex: 3}), 1)
	require.Zero(t, actual.sale.refusedPercent)
	require.Less(t, actual.sale.p99, 100*time.Millisecond)
	require.Less(t, actual.sale.overheadP99, 300*time.Millisecond)
	require.Less(t, actual.sale.slowMachinePercent, 2.0)
	require.Less(t, actual.tail.faultingPercent, 1.0)
	require.Less(t, actual.largeFillCount, hostCount*3/4)
	require.Less(t, actual.acknowledgedAt, placement.PreseedTimeout)
}

func TestSearchesOfUnequalCPUTimeShareTheHosts(t *testing.T) {
	t.Parallel()
	s := newSearchBurstScenario(10 * time.Second)
	s.hasOtherTenants = false
	actual := simulate(defaultStrategy, s, 1)
	require.Zero(t, actual.sale.refusedPercent)
	require.Less(t, actual.sale.overheadP99, 300*time.Millisecond)
}

func BenchmarkSales(b *testing.B) {
	scenarios := []namedScenario{{"burst_search", newSearchBurstScenario(10 * time.Second)}, {"cold_search", newSearchBurstScenario(0)}}
	for _, size := range []saleSettings{{hostCount: 224, hostsPerMachine: 8}, {hostCount: 2000, hostsPerMachine: 10}} {
		for name, adjust := range map[string]func(*saleSettings){
			"settled":         func(*saleSettings) {},
			"scaled_out":      func(s *saleSettings) { s.hasScaledOut = true },
			"search_deployed": func(s *saleSettings) { s.deployedIndex = 3 },
			"not_preseeded":   func(s *saleSettings) { s.isCold = true },
			"slow_owners":     func(s *saleSettings) { s.hasScaledOut, s.waitsForSlowOwners = true, true },
		} {
			settings := size
			adjust(&settings)
			scenarios = append(scenarios, namedScenario{fmt.Sprintf("%d_hosts_%s", size.hostCount, name), newSaleScenario(settings)})
		}
	}
	slices.SortFunc(scenarios, func(a, b namedScenario) int { return strings.Compare(a.name, b.name) })
	for _, s := range scenarios {
		for seed := range uint64(3) {
			b.Run(fmt.Sprintf("%s/seed_%d", s.name, seed+1), func(b *testing.B) { reportOutcome(b, defaultStrategy, s.scenario, seed+1) })
		}
	}
}
