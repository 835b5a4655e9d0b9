package transport

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFaultOvertakesQueuedBulk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bitsPerSecond, payloadBytes, payloadCount = 100e6, 64 << 10, 200
		payloadTime := time.Duration(payloadBytes * 8 * float64(time.Second) / bitsPerSecond)
		p := newPacer(bitsPerSecond)
		start := time.Now()
		var senders sync.WaitGroup
		for range payloadCount {
			senders.Go(func() { assert.NoError(t, p.WaitToSend(t.Context(), ClassBulk, payloadBytes)) })
		}
		synctest.Wait()

		require.NoError(t, p.WaitToSend(t.Context(), ClassFault, payloadBytes))
		require.Less(t, time.Since(start), 3*payloadTime)
		senders.Wait()
		require.Greater(t, time.Since(start), payloadCount*payloadTime)
	})
}
