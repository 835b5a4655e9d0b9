package cache

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

// The disk serves pieces in order of arrival. A sync waits for those that are ahead of it.
func TestWriteBackKeepsTheQueueOfASharedDiskShort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hostCount := rapid.IntRange(1, 64).Draw(t, "host count")
		pieceTime := time.Duration(rapid.IntRange(500, 10_000).Draw(t, "microseconds for a piece")) * time.Microsecond
		pacers, dueTimes := make([]writeBackPacer, hostCount), make([]time.Duration, hostCount)
		for index := range pacers { // Each host has seen the idle disk.
			pacers[index].observePiece(chunklog.WriteBackBytes, pieceTime)
		}
		const pieceCount = 2000
		var idleFrom, totalWait time.Duration
		for range pieceCount {
			next := slices.Index(dueTimes, slices.Min(dueTimes))
			totalWait += max(0, idleFrom-dueTimes[next])
			idleFrom = max(idleFrom, dueTimes[next]) + pieceTime
			dueTimes[next] = idleFrom + pacers[next].observePiece(chunklog.WriteBackBytes, idleFrom-dueTimes[next])
		}
		// Without pauses, every other host's piece would be ahead.
		require.LessOrEqual(t, float64(totalWait/pieceCount)/float64(pieceTime), 1.5*math.Sqrt(float64(hostCount-1)))
		require.GreaterOrEqual(t, float64(pieceCount*pieceTime)/float64(idleFrom), 0.49, "the share of the disk's time that is used")
	})
}

// After the kernel's own write-back or a sync, pieces are clean and take almost no time. The last of them is partly clean.
func TestWriteBackKeepsItsPaceAfterCleanPieces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pieceTime := time.Duration(rapid.IntRange(500, 10_000).Draw(t, "microseconds for a piece")) * time.Microsecond
		var pacer writeBackPacer
		pacer.observePiece(chunklog.WriteBackBytes, pieceTime)
		for range rapid.IntRange(1, 1000).Draw(t, "clean piece count") {
			pacer.observePiece(chunklog.WriteBackBytes, 5*time.Microsecond)
		}
		pacer.observePiece(chunklog.WriteBackBytes, pieceTime/time.Duration(rapid.IntRange(1, 100).Draw(t, "divisor of the partly clean piece")))
		require.Less(t, pacer.observePiece(chunklog.WriteBackBytes, pieceTime), 2*pieceTime)
	})
}
