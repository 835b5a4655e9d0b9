package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoggedCellSizeOfZeroFindsACell(t *testing.T) {
	require.Equal(t, "cell-0", newState().findOpenCell("", 0))
}
