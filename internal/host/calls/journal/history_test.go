package journal

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestFirstCacheFillOutlastsManyOrders(t *testing.T) {
	var history History
	beginCall := func(j *Journal, payload string, history *History) *Call {
		hash := sha256.Sum256([]byte(payload))
		call, err := j.BeginCall(&wire.JournalCall{Function: "seats", RequestHash: hash[:]}, history, time.Now())
		require.NoError(t, err)
		return call
	}
	j := New(nil)
	beginCall(j, "read map", &history)
	beginCall(j, "hold 0", &history)
	for order := range 10 * maxHistoryLength {
		j = New(nil)
		beginCall(j, fmt.Sprint("hold ", order+1), &history)
	}
	require.Len(t, j.entries[0].GetHistory().RequestHashes, maxHistoryLength)
	require.NotNil(t, beginCall(New(j.ListEntries()), "read map", nil))
	require.Nil(t, beginCall(New(j.ListEntries()), "hold 0", nil))
}
