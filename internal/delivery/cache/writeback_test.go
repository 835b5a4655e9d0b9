package cache

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunklog"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

// simulateSharedDisk serves pieceCount pieces in order of arrival. It returns the mean number of pieces ahead of one, which a sync
// would wait for too, and the share of the disk's time that is used.
func simulateSharedDisk(hostCount, pieceCount int, pieceTime time.Duration) (queueLength, utilization float64) {
	pacers, dueTimes := make([]writeBackPacer, hostCount), make([]time.Duration, hostCount)
	for index := range pacers { // Each host has seen the idle disk.
		pacers[index].observePiece(chunklog.WriteBackBytes, pieceTime)
	}
	var idleFrom, totalWait time.Duration
	for range pieceCount {
		next := slices.Index(dueTimes, slices.Min(dueTimes))
		totalWait += max(0, idleFrom-dueTimes[next])
		idleFrom = max(idleFrom, dueTimes[next]) + pieceTime
		dueTimes[next] = idleFrom + pacers[next].observePiece(chunklog.WriteBackBytes, idleFrom-dueTimes[next])
	}
	return float64(totalWait/time.Duration(pieceCount)) / float64(pieceTime), float64(time.Duration(pieceCount)*pieceTime) / float64(idleFrom)
}

func TestWriteBackKeepsTheQueueOfASharedDiskShort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hostCount := rapid.IntRange(1, 64).Draw(t, "host count")
		pieceTime := time.Duration(rapid.IntRange(500, 10_000).Draw(t, "microseconds for a piece")) * time.Microsecond
		queueLength, utilization := simulateSharedDisk(hostCount, 2000, pieceTime)
		// Without pauses, every other host's piece would be ahead.
		require.LessOrEqual(t, queueLength, 1.5*math.Sqrt(float64(hostCount-1)))
		require.GreaterOrEqual(t, utilization, 0.49, "the share of the disk's time that is used")
	})
}

// Each host stores three versions of 300 MB on a disk of 350 MB/s. One host leaves half of its time to syncs, and 16 leave 7%.
func TestWriteBackLeavesIdleTimeOnASharedDisk(t *testing.T) {
	const hostCount, piecesPerHost = 16, 900
	_, utilization := simulateSharedDisk(hostCount, hostCount*piecesPerHost, 3*time.Millisecond)
	knownfailure.Expect(t, "deploys saturate a disk that hosts share with the stores", func(t require.TestingT) {
		require.LessOrEqual(t, utilization, 0.75, "the share of the disk's time that is used")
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
