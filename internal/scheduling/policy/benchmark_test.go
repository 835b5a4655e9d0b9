package policy

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

type discardingCommander struct{}

func (discardingCommander) Send(*wire.HostCommands) {}

// BenchmarkCredit measures a scheduler's work for one reuse in a cell of 64 hosts, with encoding but without
// system calls. Each batch of credits is followed by one report from each host that got any.
func BenchmarkCredit(b *testing.B) {
	for _, batchCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprint("batch=", batchCount), func(b *testing.B) {
			cell, version, now := NewCell("cell", placement.NewPlanner(placement.Options{}).GetCell("cell"), 1), newTestVersion("a"), time.Unix(1e9, 0)
			report := func(h *Host, settledIDs []uint64) {
				encoded, _ := proto.Marshal(&wire.HostReport{
					SettledCreditIds: settledIDs, Load: &wire.HostLoad{CoreCount: 8, FreeMemoryBytes: 1 << 40},
					Versions: []*wire.VersionReport{{Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN, IdleCount: 100}},
				})
				decoded := new(wire.HostReport)
				_ = proto.Unmarshal(encoded, decoded)
				cell.ApplyReport(h, decoded, now)
			}
			for epoch := range uint64(64) {
				report(cell.AddHost(&wire.Member{Epoch: epoch, Slots: 500}, discardingCommander{}), nil)
			}
			for b.Loop() {
				now = now.Add(time.Millisecond)
				settledIDs := map[uint64][]uint64{}
				cell.RequestCredits(&wire.CreditRequest{Version: version, NeededCount: uint32(batchCount)}, func(grant *wire.CreditGrant) {
					_, _ = proto.Marshal(grant)
					for _, granted := range grant.Credits {
						settledIDs[granted.HostEpoch] = append(settledIDs[granted.HostEpoch], granted.ReservationId)
					}
				}, now)
				for epoch, ids := range settledIDs {
					report(cell.hosts[epoch], ids)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchCount), "ns/credit")
		})
	}
}
