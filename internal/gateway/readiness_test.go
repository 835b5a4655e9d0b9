package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestReadinessCountsWholeCopiesAndAlwaysNamesACause(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts, expectedCount := map[string]*wire.HostReadiness{}, uint64(0)
		for index, permille := range rapid.SliceOfN(rapid.SampledFrom([]uint32{0, 999, 1000}), 0, 12).Draw(t, "permilles") {
			sandboxCount := rapid.Uint32Range(1, 10).Draw(t, "sandboxCount")
			hosts[fmt.Sprint("host-", index)] = &wire.HostReadiness{SandboxCount: sandboxCount, StoredPermille: permille}
			expectedCount += uint64(sandboxCount * (permille / 1000))
		}
		limit, concurrency := rapid.Uint32Range(0, 40).Draw(t, "limit"), rapid.Uint64Range(1, 40).Draw(t, "concurrency")
		admission := admissionState{isPaused: rapid.Bool().Draw(t, "isPaused"), runCount: rapid.Uint64Range(0, 50).Draw(t, "runCount")}
		if admission.isPaused {
			expectedCount = 0
		} else if limit > 0 {
			expectedCount = min(expectedCount, uint64(max(0, int(limit)-int(admission.runCount))))
		}
		readiness := assessReadiness(&wire.Version{Config: &wire.FunctionConfig{MaxConcurrency: limit}}, concurrency, hosts, admission)
		require.Equal(t, expectedCount, readiness.Sandboxes)
		require.Equal(t, expectedCount >= concurrency, readiness.Ready)
		require.Equal(t, readiness.Ready, len(readiness.Missing) == 0)
	})
}
