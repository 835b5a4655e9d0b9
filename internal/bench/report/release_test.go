package report

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseCheckFindsAStartOnAVersionWithoutTraffic(t *testing.T) {
	for name, test := range map[string]struct {
		wrongIndexes      []int
		expectedViolation string
	}{
		"all routed":                {nil, ""},
		"during a change":           {[]int{31, 61}, ""},
		"after the promotion":       {[]int{40}, "promotion"},
		"after the rollback":        {[]int{99}, "rollback"},
		"a canary beyond its share": {[]int{2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, "canary"},
	} {
		t.Run(name, func(t *testing.T) {
			recording := newRecording(1, 1)
			recording.Observations.Release = &Release{Version: "staged", Steps: []ReleaseStep{
				{Name: "canary", Percent: 5, AcknowledgedMs: 5},
				{Name: "promotion", Percent: 100, BeganMs: 300, AcknowledgedMs: 325},
				{Name: "rollback", BeganMs: 600, AcknowledgedMs: 625},
			}}
			for index := range recording.Samples {
				if recording.Samples[index].Version = "stable"; index >= 30 && index < 60 {
					recording.Samples[index].Version = "staged"
				}
			}
			for _, index := range test.wrongIndexes {
				recording.Samples[index].Version = map[string]string{"stable": "staged", "staged": "stable"}[recording.Samples[index].Version]
			}
			report, err := Build(recording)
			require.NoError(t, err)
			if err := report.GetViolation(false); test.expectedViolation == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedViolation)
			}
		})
	}
}
