// Package bench runs the benchmark profiles against a cluster.
//
// The load is open loop: every invocation has a send time that depends only on the settings, and
// latency is measured from that time, so a slow cluster or a slow generator cannot hide delay. Deploy
// puts a profile's functions on the cluster; Run sends one part of its load, checks every answer and
// returns a recording for package report.
package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/examples/heap"
	"github.com/burst-runtime/burst/examples/payment/authorize"
	"github.com/burst-runtime/burst/internal/bench/report"
)

const (
	// spareSlotFactor sizes a local cluster from the profile's peak concurrency.
	spareSlotFactor = 1.25
	// survivorSlotFactor is the least that remains of it after one host has crashed.
	survivorSlotFactor = 1.1
	// holdMargin keeps the first sandbox of a ramp running until the last one has started.
	holdMargin = time.Second
	// ampleSlotCount is for the profiles in which slots must not be the limit.
	ampleSlotCount     = 250
	overloadFactor     = 10
	rateOverloadFactor = 3
	// maxSeed keeps every state seed exact as a JavaScript number.
	maxSeed = 1 << 46
)

// Profile is a named load with its default settings.
type Profile struct {
	Summary  string
	Settings report.Settings
	// HostCount is the default size of a local cluster.
	HostCount int
	// ZoneCount, if set, gives a local cluster two stores, a scheduler and a gateway in each zone.
	ZoneCount int
	// HostCores and ControlCoreCount confine the nodes of a local cluster.
	HostCores        []int
	ControlCoreCount int
	// CrashFraction is the part of the load's duration after which a host is killed; zero means never.
	CrashFraction float64
}

// ListProfiles returns every profile.
func ListProfiles() []Profile {
	define := func(name string, startCount int, duration time.Duration, adjust func(*report.Settings)) report.Settings {
		settings := report.Settings{
			Profile: name, StartCount: startCount, Duration: duration, StateMB: 300, LinkMbit: 1000, Reuse: true,
			LeadIn: 10 * time.Second, Functions: []string{"inventory", "loyalty", "cards"},
		}
		adjust(&settings)
		return settings
	}
	// Ordinary traffic is the same before and during the measured load, which therefore shows its steady cost.
	defineOrdinary := func(name string, startCount, functionCount int, adjust func(*report.Settings)) report.Settings {
		return define(name, startCount, time.Minute, func(s *report.Settings) {
			s.Functions, s.LeadIn, s.Preseed = slices.Repeat(s.Functions, functionCount)[:functionCount], 30*time.Second, true
			adjust(s)
		})
	}
	return []Profile{
		{
			Summary: "200 running for 10 s, then 20,000 restores in 10 s with a host crash", HostCount: 100, CrashFraction: 0.1,
			Settings: define(report.ProfileBurst, 20_000, 10*time.Second, func(s *report.Settings) { s.RunningCount = 200 }),
		},
		{
			Summary: "a default deploy, a minute of silence, then 20,000 restores in 10 s with a host crash", HostCount: 100, CrashFraction: 0.1,
			Settings: define(report.ProfileSilent, 20_000, 10*time.Second, func(s *report.Settings) { s.Preseed, s.Silence = true, time.Minute }),
		},
		{
			Summary: "a default deploy, and 4 s later 20,000 restores in 10 s with a host crash", HostCount: 100, CrashFraction: 0.1,
			Settings: define(report.ProfileFresh, 20_000, 10*time.Second, func(s *report.Settings) { s.Preseed, s.Silence = true, 4*time.Second }),
		},
		{
			Summary: "20,000 restores in 10 s from silence and empty caches, with a host crash", HostCount: 100, CrashFraction: 0.1,
			Settings: define(report.ProfileCold, 20_000, 10*time.Second, func(*report.Settings) {}),
		},
		{
			Summary: "200 to 40,000 concurrent in 15 s over 6,000 versions, with a deploy and a host crash", HostCount: 100, CrashFraction: 0.5,
			Settings: define(report.ProfileOnsale, 40_000, 15*time.Second, func(s *report.Settings) {
				s.RunningCount, s.VersionCount, s.LargeTailCount, s.TailRate = 200, 6000, 20, 200
				s.Functions = slices.Concat(s.Functions, heap.SearchNames)
				// The deploy takes about 15 s, so it begins in the lead-in and is acknowledged in mid-burst.
				s.Preseed, s.DeployCount, s.DeployFraction = true, 1, -0.5
			}),
		},
		{
			Summary: "100,000 restores in 15 s over three zones, one of which goes silent near the peak", HostCount: 825, ZoneCount: 3, CrashFraction: 0.8,
			Settings: define(report.ProfileNational, 100_000, 15*time.Second, func(s *report.Settings) { s.RunningCount, s.Preseed = 200, true }),
		},
		{
			Summary: "20,000 restores in 10 s, most of them early, over 5 large and 240 small versions", HostCount: 100,
			Settings: define(report.ProfileMixed, 20_000, 10*time.Second, func(s *report.Settings) {
				s.RunningCount, s.VersionCount, s.Preseed = 200, 245, true
				s.Functions = append(s.Functions, "venues", "referrals")
			}),
		},
		{
			Summary: "short handlers for 60 s, with a new restore for each", HostCount: 8,
			Settings: define(report.ProfileSustained, 120_000, time.Minute, func(s *report.Settings) { s.Preseed, s.Reuse = true, false }),
		},
		{
			Summary: "10x capacity in 1 MB events for 60 s, beside a second function", HostCount: 4,
			Settings: define(report.ProfileOverload, 0, time.Minute, func(s *report.Settings) {
				s.Hold, s.EventBytes, s.Preseed = 4*time.Second, 1_000_000, true
			}),
		},
		{
			Summary: "3x capacity in short handlers for 60 s, with retries at once, beside a second function", HostCount: 8, ControlCoreCount: 2,
			Settings: define(report.ProfileRateOverload, 0, time.Minute, func(s *report.Settings) {
				s.Capacity, s.RetryCount, s.StateMB, s.Preseed = 2000, 1, 4, true
			}),
		},
		{
			Summary: "one working set to every host at once", HostCount: 100,
			Settings: define(report.ProfileBroadcast, 0, 0, func(s *report.Settings) {
				s.Hold, s.WorkingSetMB, s.Warmup, s.Functions = 5*time.Second, 24, true, []string{examples.Payment.Name}
			}),
		},
		{
			Summary: "20 calls a second of 100 ms of CPU on four one-core hosts, beside a function that sleeps", HostCount: 4, HostCores: []int{1},
			Settings: defineOrdinary(report.ProfileCompute, 1200, 2, func(s *report.Settings) { s.Spin = 100 * time.Millisecond }),
		},
		{
			Summary: "24 large functions at 3 restores a second each", HostCount: 4,
			Settings: defineOrdinary(report.ProfileSteady, 24*3*60, 24, func(s *report.Settings) { s.Reuse = false }),
		},
		{
			Summary: "12 large functions, each with 3 or 4 parallel calls every 30 to 60 s", HostCount: 4,
			Settings: defineOrdinary(report.ProfilePeriodic, 0, 12, func(s *report.Settings) {
				s.Hold, s.LeadIn, s.Duration = time.Second, time.Minute, 2*time.Minute
			}),
		},
		{
			Summary: "17 deploys of one large function under load", HostCount: 4,
			Settings: defineOrdinary(report.ProfileRedeploy, 3600, 1, func(s *report.Settings) { s.DeployCount, s.DeployFraction, s.Duration = 17, 0.1, 3*time.Minute }),
		},
		{
			Summary: "every host in turn returns with an empty disk, under light load", HostCount: 4, CrashFraction: 0.1,
			Settings: defineOrdinary(report.ProfileReplace, 600, 3, func(*report.Settings) {}),
		},
	}
}

// GetProfile returns the profile whose name is one of the report.Profile constants.
func GetProfile(name string) Profile {
	profiles := ListProfiles()
	return profiles[slices.IndexFunc(profiles, func(profile Profile) bool { return profile.Settings.Profile == name })]
}

// ValidateSettings rejects settings that no profile can run.
func ValidateSettings(s report.Settings) error {
	for _, name := range s.Functions {
		if _, err := examples.Find(name); err != nil {
			return err
		}
	}
	switch {
	case len(s.Functions) == 0 || len(s.Functions) > maxFunctionCount:
		return fmt.Errorf("--functions has %d entries and must have 1 to %d", len(s.Functions), maxFunctionCount)
	case s.Seed >= maxSeed:
		return fmt.Errorf("--seed %d must be below %d", s.Seed, maxSeed)
	case s.StateMB < 1:
		return fmt.Errorf("--state-mb %d must be at least 1", s.StateMB)
	case min(s.StartCount, s.RunningCount, s.EventBytes, s.WorkingSetMB, s.VersionCount, s.LargeTailCount, s.TailRate, s.LinkMbit, s.RetryCount) < 0,
		min(s.Hold, s.LeadIn, s.Silence, s.Spin) < 0:
		return errors.New("counts, sizes and durations must not be negative")
	case s.Profile != report.ProfileBroadcast && s.Duration <= 0:
		return fmt.Errorf("--duration %s must be positive", s.Duration)
	case s.Profile == report.ProfileOverload && s.Hold <= 0:
		return fmt.Errorf("--hold %s must be positive, because it defines the capacity", s.Hold)
	case s.Profile == report.ProfileRateOverload && s.Capacity < 1:
		return fmt.Errorf("--capacity %d must be at least 1", s.Capacity)
	case s.DeployCount < 0 || s.DeployCount > stateSeedsPerRun-maxFunctionCount:
		return fmt.Errorf("--deploys %d must be from 0 to %d", s.DeployCount, stateSeedsPerRun-maxFunctionCount)
	case !(math.Abs(s.DeployFraction) <= 1):
		return fmt.Errorf("--deploy-at %g must be between -1 and 1", s.DeployFraction)
	case getScanPageCount(s) > s.StateMB*authorize.PagesPerMB:
		return fmt.Errorf("--working-set-mb %d needs more than --state-mb %d, which compresses by 2.5x", s.WorkingSetMB, s.StateMB)
	}
	return nil
}

// CountSlotsPerHost returns the slots that each of hostCount hosts needs for the profile.
func CountSlotsPerHost(s report.Settings, hostCount int) int {
	peakCount := float64(s.StartCount + s.RunningCount)
	switch {
	case s.Profile == report.ProfileBroadcast:
		return 1
	case s.Profile == report.ProfileOverload:
		return 10
	case s.Profile == report.ProfileRateOverload || isOrdinary(s):
		return ampleSlotCount
	case s.Profile == report.ProfileNational: // Two zones of three must hold everything.
		return int(math.Ceil(peakCount * survivorSlotFactor / float64(max(2*hostCount/3, 1))))
	case s.Profile == report.ProfileSustained:
		peakCount = float64(s.StartCount) / s.Duration.Seconds() * (s.Hold + time.Second).Seconds()
	}
	peakCount += float64(s.TailRate) * shortHold.Seconds()
	// In a small fleet, one crashed host would take all of the spare slots.
	return int(math.Ceil(peakCount * max(spareSlotFactor/float64(hostCount), survivorSlotFactor/float64(max(hostCount-1, 1)))))
}

// resolveSettings fills in the settings whose default depends on other settings or on the cluster.
func resolveSettings(s report.Settings, slotCount int) report.Settings {
	s.SlotCount = slotCount
	s.HasSearch = slices.ContainsFunc(s.Functions, func(name string) bool { return slices.Contains(heap.SearchNames, name) })
	switch {
	case s.Profile == report.ProfileOverload && s.StartCount == 0:
		s.StartCount = int(overloadFactor * float64(slotCount) * s.Duration.Seconds() / s.Hold.Seconds())
	case s.Profile == report.ProfileBroadcast && s.StartCount == 0:
		s.StartCount = slotCount
	case s.Profile == report.ProfileRateOverload && s.StartCount == 0:
		s.StartCount = int(rateOverloadFactor * float64(s.Capacity) * s.Duration.Seconds())
	case s.Hold == 0 && !isOrdinary(s) && s.Profile != report.ProfileSustained && s.Profile != report.ProfileRateOverload:
		s.Hold = s.Duration + holdMargin
	}
	return s
}

func isOrdinary(s report.Settings) bool {
	return slices.Contains([]string{report.ProfileCompute, report.ProfileSteady, report.ProfilePeriodic, report.ProfileRedeploy, report.ProfileReplace}, s.Profile)
}

func isOverload(s report.Settings) bool {
	return s.Profile == report.ProfileOverload || s.Profile == report.ProfileRateOverload
}

// getScanPageCount returns the number of pages whose compressed size is the broadcast's working set.
func getScanPageCount(s report.Settings) int {
	return s.WorkingSetMB * 1_000_000 / authorize.RandomBytesPerPage
}
