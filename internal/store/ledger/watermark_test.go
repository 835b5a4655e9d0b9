package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// The retention is lowered and raised at random, and the first commands are those of an earlier release.
func TestExpiryWatermarkFollowsEveryDeletedResult(t *testing.T) {
	for seed := range uint64(50) {
		random, shard := rand.New(rand.NewPCG(seed, 0)), newCallerShard()
		nowUnixNs, retentionNs, upgradeStep := int64(1000), int64(20), random.IntN(100)
		saveTimes := map[string]int64{}
		for step := range 200 {
			id := fmt.Sprint(step)
			shard.saveResult(&wire.LedgerRecord{Function: "renew", InvocationId: id}, "")
			saveTimes[id] = nowUnixNs
			if random.IntN(20) == 0 {
				retentionNs = 2 + random.Int64N(60)
				nowUnixNs += random.Int64N(30) // A restart takes time that no command reports.
				shard = shard.copyThroughBackup(t)
			}
			nowUnixNs++
			advance := &wire.LedgerCommand_AdvanceTime{ElapsedNs: 1, RetentionNs: retentionNs}
			if step >= upgradeStep {
				advance.NowUnixNs = nowUnixNs
			}
			shard.ledger.Apply(shard.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_AdvanceTime_{AdvanceTime: advance}})
			shard.saveResult(&wire.LedgerRecord{Function: "renew", InvocationId: id + "-after"}, "") // This rewrites the metadata.
			watermark := shard.ledger.GetExpiryWatermark(nowUnixNs)
			for id, savedUnixNs := range saveTimes {
				if shard.ledger.FindResult(shard.state, ledger.Key{Function: "renew", InvocationID: id}) == nil {
					delete(saveTimes, id)
					require.Greater(t, watermark, savedUnixNs, "seed %d, step %d", seed, step)
					require.True(t, step < upgradeStep || watermark <= nowUnixNs-retentionNs, "seed %d, step %d: a replay within the retention is refused", seed, step)
				}
			}
		}
	}
}
