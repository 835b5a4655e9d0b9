package cache

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

// Left to itself, the kernel writes gigabytes of chunks back at once, and every sync on that disk waits behind them, a store's too.
// The cache therefore writes them back itself, a piece at a time. After each it rests for as long as the piece took, multiplied by how
// much longer that was than on the idle disk. However many hosts share a disk, its queue then stays short. See journal/paced-write-back.md.
const (
	// maxWriteBackLag is the time that the remaining pieces may need before storing ahead waits. It is well below the kernel's 30 s.
	maxWriteBackLag   = 5 * time.Second
	maxWriteBackPause = time.Second
	// idleTimeGrowth lets the estimate of a piece's time on the idle disk recover from one that was too short.
	idleTimeGrowth = 1.01
	// idleTimeDecay bounds the effect of one piece on that estimate, because a part of the piece may have been clean.
	idleTimeDecay = 0.9
	// minPieceTime is that of a disk of 10 GB/s. A faster piece was clean, as after the kernel's own write-back, and has not measured the disk.
	minPieceTime = 100 * time.Microsecond
	// periodWeight is that of the last piece in the mean period.
	periodWeight = 1.0 / 8
)

// writeBackPacer does no I/O.
type writeBackPacer struct {
	// idleTime is about the shortest time of a recent whole piece, and period the mean time from one piece to the next.
	idleTime, period time.Duration
}

// observePiece returns the pause after a piece of byteCount bytes that took duration.
func (p *writeBackPacer) observePiece(byteCount int64, duration time.Duration) time.Duration {
	if byteCount < chunklog.WriteBackBytes || duration < minPieceTime {
		return duration
	}
	previous := float64(cmp.Or(p.idleTime, duration))
	p.idleTime = time.Duration(min(max(float64(duration), previous*idleTimeDecay), previous*idleTimeGrowth))
	pause := time.Duration(min(float64(duration)*float64(duration)/float64(p.idleTime), float64(maxWriteBackPause)))
	p.period += time.Duration(periodWeight * float64(duration+pause-p.period))
	return pause
}

// writeBack is the state that other goroutines share with runWriteBack.
type writeBack struct {
	appended chan struct{}
	// lagNs is the time that the remaining pieces need at the present pace.
	lagNs atomic.Int64
}

// runWriteBack runs until ctx ends.
func (c *Cache) runWriteBack(ctx context.Context) {
	var pacer writeBackPacer
	for ctx.Err() == nil {
		var backlogBytes int64
		isIdle := true
		for _, log := range c.logs {
			startTime := time.Now()
			writtenBytes, remainingBytes := log.WriteBack()
			if backlogBytes += remainingBytes; writtenBytes > 0 {
				isIdle = false
				clock.Sleep(ctx, pacer.observePiece(writtenBytes, time.Since(startTime)))
			}
		}
		if c.writeBack.lagNs.Store(int64(pacer.period) * backlogBytes / chunklog.WriteBackBytes); isIdle {
			select {
			case <-c.writeBack.appended:
			case <-ctx.Done():
			}
		}
	}
	c.writeBack.lagNs.Store(0)
}

// IsDiskBehind reports whether work that can wait should add no chunks now.
func (c *Cache) IsDiskBehind() bool { return time.Duration(c.writeBack.lagNs.Load()) > maxWriteBackLag }
