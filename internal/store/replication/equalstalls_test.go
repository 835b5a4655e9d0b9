package replication

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/payload"
	"github.com/burst-runtime/burst/internal/wire"
)

// A transfer fails the pending write, so none may happen in any order of the stores' stalls, whichever of them leads.
func TestStoresWithEquallySlowDisksNeverHandOver(t *testing.T) {
	const writeCount, writeTicks, maxSkewTicks = 40, int(3 * time.Second / tickInterval), diskStallTicks / 2
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var engines [replicaCount]engine
		var writes [replicaCount]payload.WriteCounts
		for writeIndex := range writeCount {
			var startTicks [replicaCount]int
			for index := range startTicks {
				startTicks[index] = random.IntN(maxSkewTicks)
			}
			for tick := range writeTicks + maxSkewTicks {
				for index, startTick := range startTicks {
					switch tick {
					case startTick:
						writes[index].Pending.Store(1)
					case startTick + writeTicks:
						writes[index].Pending.Store(0)
						writes[index].Succeeded.Add(1)
					}
					engines[index].payloadStall.tick(&writes[index])
				}
				for index := range engines {
					heartbeat := &wire.PeerHeartbeat{PayloadWriteTicks: int64(engines[(index+1)%replicaCount].payloadStall.getWriteTicks())}
					if other := (peer{engine: &engines[index], heartbeat: heartbeat}); other.canRelieveStall() {
						require.Failf(t, "unexpected transfer", "seed %d, write %d, tick %d, store %d", seed, writeIndex, tick, index)
					}
				}
			}
		}
	}
}
