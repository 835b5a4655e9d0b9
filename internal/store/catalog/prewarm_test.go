package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestPrewarmMovesToTheCellWhoseSandboxesFillTheCap(t *testing.T) {
	requests := []*wire.PrewarmCellRequest{{SandboxCount: 2, OtherSandboxCount: 1}, {SandboxCount: 2, OtherSandboxCount: 3}}
	fitSharesToCap(requests, 4)
	require.Equal(t, []uint32{3, 1}, []uint32{requests[0].SandboxCount, requests[1].SandboxCount})
}
