package gateway

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/problem"
)

func TestNumberOfSpoolsIsBounded(t *testing.T) {
	directory := spoolDirectory{path: t.TempDir()}
	createSpool := func(writeErr error) (*spool, error) {
		return directory.create(http.Header{}, func(io.Writer) error { return writeErr })
	}
	for range 2 { // The second round finds every count released.
		_, err := createSpool(io.ErrUnexpectedEOF)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		spools := make([]*spool, maxSpoolCount)
		for index := range spools {
			spools[index], err = createSpool(nil)
			require.NoError(t, err)
		}
		_, err = createSpool(nil)
		require.Error(t, err)
		require.Equal(t, http.StatusTooManyRequests, problem.From(err).Status)
		for _, created := range spools {
			created.close()
		}
	}
}
