package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
)

func TestPartsCoverEachProfileOnce(t *testing.T) {
	for _, profile := range ListProfiles() {
		t.Run(profile.Settings.Profile, func(t *testing.T) {
			require.NoError(t, ValidateSettings(profile.Settings))
			settings := resolveSettings(profile.Settings, profile.HostCount*CountSlotsPerHost(profile.Settings, profile.HostCount))
			functionCount, mainCount := len(listFunctions(settings)), 0
			for part := 1; part <= 3; part++ {
				for _, arrival := range selectPart(buildSchedule(settings), part, 3) {
					require.Less(t, arrival.functionIndex, functionCount)
					if arrival.class == report.ClassMain {
						mainCount++
					}
				}
			}
			require.Positive(t, mainCount)
			if settings.Profile != report.ProfilePeriodic { // Its count follows from the jobs' intervals.
				require.Equal(t, settings.StartCount, mainCount)
			}
		})
	}
}

func TestEveryVersionHasDistinctState(t *testing.T) {
	settings := GetProfile(report.ProfileOnsale).Settings
	seeds, largeCount := map[uint64]bool{listReplacements(settings)[0].Seed: true}, 0
	for _, function := range listFunctions(settings) {
		require.NoError(t, api.ValidateFunctionName(function.Name))
		seeds[function.Seed] = true
		if function.StateMB == 300 {
			largeCount++
		}
	}
	require.Len(t, seeds, 6001)
	require.Equal(t, 26, largeCount, "six main functions and 20 in the tail")
}

func TestCheckLimitsNamesTheSetting(t *testing.T) {
	require.NoError(t, CheckLimits(1, 1, true))
	require.ErrorContains(t, CheckLimits(2000, 1000, false), "run sysctl -w kernel.pid_max=")
}

func TestBusiestHostHasNoOtherRole(t *testing.T) {
	s := newScraper([]api.Node{
		{Name: "quiet", Roles: []string{api.RoleHost}},
		{Name: "busy", Roles: []string{api.RoleHost}},
		{Name: "store", Roles: []string{api.RoleHost, api.RoleStore}},
	})
	for index, counts := range [][]float64{{900, 901}, {0, 50}, {0, 500}} {
		for second, count := range counts {
			s.readings[index] = append(s.readings[index], reading{at: time.Unix(int64(second), 0), values: map[string]float64{metricServed: count, metricSent: count * 1e6}})
		}
	}
	host, servedBytes, _ := s.findBusiestHost()
	require.Equal(t, "busy", host.Name)
	require.Equal(t, 50.0, servedBytes)
	require.Equal(t, 4000.0, s.summarizeUsage(time.Time{}).BusiestLinkMbit)
}
