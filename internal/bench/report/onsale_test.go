package report

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnsaleMissesAGoalIfItsDeployIsAcknowledgedOutsideTheLoad(t *testing.T) {
	for acknowledgedMs, expected := range map[float64]bool{-1: false, 500: true, 1001: false} {
		recording := newRecording(1, 1)
		recording.Settings.Profile, recording.Observations.Deploy = ProfileOnsale, &Deploy{BeganMs: -300, AcknowledgedMs: acknowledgedMs}
		report, err := Build(recording)
		require.NoError(t, err)
		index := slices.IndexFunc(report.Checks, func(check Check) bool { return strings.HasPrefix(check.Name, "deploy acknowledged") })
		require.Equal(t, expected, report.Checks[index].Passed, "acknowledged at %g ms", acknowledgedMs)
	}
}
