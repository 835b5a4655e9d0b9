package origin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

func TestStalledDiskFailsLaterReadsAtOnceUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := make(chan struct{})
		reader := &timedReader{timeout: diskReadTimeout, read: func(buffer []byte, _ chunk.Hash) ([]byte, error) {
			<-resume
			return append(buffer[:0], "stored"...), nil
		}}
		buffer, startTime := make([]byte, 8), time.Now()
		for range 3 {
			_, err := reader.readInto(buffer, chunk.Hash{})
			require.Error(t, err)
			require.NotErrorIs(t, err, chunk.ErrNotFound)
		}
		require.Equal(t, diskReadTimeout, time.Since(startTime))

		close(resume)
		synctest.Wait()
		require.Equal(t, make([]byte, 8), buffer, "the late read wrote to the caller's buffer")
		stored, err := reader.readInto(buffer, chunk.Hash{})
		require.NoError(t, err)
		require.Equal(t, "stored", string(stored))
	})
}
