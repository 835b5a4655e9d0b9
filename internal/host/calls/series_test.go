package calls

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTriesOfOneCallKeepItsIndex(t *testing.T) {
	run := newSeries()
	begin := func(callID string, expectedIndex int) *try {
		try, _ := run.beginTry(t.Context(), callID, false)
		require.Equal(t, expectedIndex, try.index, callID)
		return try
	}
	first, second := begin("a", 0), begin("a", 0)
	first.end(false)
	second.markAnswered()
	begin("b", 1).end(false)
	second.end(false)
	begin("a", 0).end(false)

	aborted := begin("c", 1)
	aborted.markAnswered()
	aborted.end(true)
	begin("d", 1)
}
