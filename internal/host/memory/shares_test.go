package memory

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// sizedSandbox has the memory that a test gives it. sharedMB is resident and not private, and temporaryMB the opposite.
type sizedSandbox struct {
	fakeSandbox
	account               *Account
	heapMB                atomic.Int64
	sharedMB, temporaryMB int64
}

func (s *sizedSandbox) GetPrivateBytes() int64  { return (s.heapMB.Load() + s.temporaryMB) << 20 }
func (s *sizedSandbox) GetResidentBytes() int64 { return (s.heapMB.Load() + s.sharedMB) << 20 }

// getOOMScore is the kernel's ranking, as a fraction of the limit.
func (s *sizedSandbox) getOOMScore() float64 {
	return float64(s.GetResidentBytes())/(capacityMB<<20) - s.share.Load().(float64)
}

func (f *fixture) beginSizedRun(t *testing.T, function string, s *sizedSandbox, heapMB int64) *sizedSandbox {
	s.heapMB.Store(heapMB)
	s.account = f.Open(&wire.Version{Function: function, Config: &wire.FunctionConfig{MemoryMb: 1024}}, s)
	require.NoError(t, s.account.BeginRun(f.ctx))
	s.account.MarkDelivered()
	return s
}

// The runs of a function that was measured small grow together until the limit is reached, with no sample in between.
func TestSurgeKillsNoRunOfAnotherFunction(t *testing.T) {
	for seed := range uint64(200) {
		runWithBudget(t, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			heapMB, sharedMB, hasEndedRun := 50+random.Int64N(750), random.Int64N(1000), seed%2 == 0
			description := fmt.Sprintf("seed %d: heapMB %d, sharedMB %d, hasEndedRun %t", seed, heapMB, sharedMB, hasEndedRun)
			f.beginSizedRun(t, "report", &sizedSandbox{}, 1).account.EndRun()
			initialMB := int64(1) // as if the first runs were measured before they had allocated
			if hasEndedRun {
				first := f.beginSizedRun(t, "payment", &sizedSandbox{}, heapMB)
				first.account.EndRun()
				first.account.Close()
				initialMB = heapMB
			}
			payments, reports := make([]*sizedSandbox, 1+random.IntN(4)), make([]*sizedSandbox, 1+random.IntN(100))
			for index := range payments {
				payments[index] = f.beginSizedRun(t, "payment", &sizedSandbox{sharedMB: sharedMB}, initialMB)
				time.Sleep(time.Second)
			}
			for index := range reports {
				reports[index] = f.beginSizedRun(t, "report", &sizedSandbox{}, 1)
			}
			time.Sleep(time.Second)

			heapMB += heapMB / 20
			reports[0].heapMB.Store((capacityMB - heapMB*int64(len(payments))) / int64(len(reports)))
			for _, payment := range payments {
				payment.heapMB.Store(heapMB)
				require.Less(t, payment.getOOMScore(), reports[0].getOOMScore(), description)
			}
		})
	}
}

func TestFilesInTmpCountAgainstAShare(t *testing.T) {
	runWithBudget(t, func(t *testing.T, f *fixture) {
		heap := f.beginSizedRun(t, "heap", &sizedSandbox{}, 100)
		files := f.beginSizedRun(t, "files", &sizedSandbox{temporaryMB: 500}, 1)
		time.Sleep(time.Second)
		require.Less(t, heap.getOOMScore(), files.getOOMScore())
	})
}
