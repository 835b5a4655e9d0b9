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
	"github.com/burst-runtime/burst/examples/payment/authorize"
	"github.com/burst-runtime/burst/internal/bench/report"
)

const (
	// spareSlotFactor sizes a local cluster from the profile's peak concurrency.
	spareSlotFactor = 1.25
	// survivorSlotFactor is the least that remains of it after one host has crashed.
	survivorSlotFactor = 1.1
	// holdMargin keeps the first sandbox of a ramp running until the last one has started.
	holdMargin     = time.Second
	overloadFactor = 10
	maxSeed        = 1 << 48
)

// Profile is a named load with its default settings.
type Profile struct {
	Summary  string
	Settings report.Settings
	// HostCount is the default size of a local cluster.
	HostCount int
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
	return []Profile{
		{
			Summary: "200 running for 10 s, then 20,000 restores in 10 s with a host crash", HostCount: 100, CrashFraction: 0.1,
			Settings: define(report.ProfileBurst, 20_000, 10*time.Second, func(s *report.Settings) { s.RunningCount = 200 }),
		},
		{
			Summary: "20,000 restores in 10 s from silence and empty caches, with a host crash", HostCount: 100, CrashFraction: 0.1,
			Settings: define(report.ProfileCold, 20_000, 10*time.Second, func(*report.Settings) {}),
		},
		{
			Summary: "200 to 40,000 concurrent in 15 s over 6,000 versions, with a deploy and a host crash", HostCount: 100, CrashFraction: 0.5,
			Settings: define(report.ProfileOnsale, 40_000, 15*time.Second, func(s *report.Settings) {
				s.RunningCount, s.VersionCount, s.LargeTailCount, s.TailRate = 200, 6000, 20, 200
				s.Preseed = true
			}),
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
			Summary: "one working set to every host at once", HostCount: 100,
			Settings: define(report.ProfileBroadcast, 0, 0, func(s *report.Settings) {
				s.Hold, s.WorkingSetMB, s.Warmup, s.Functions = 5*time.Second, 24, true, []string{examples.Payment.Name}
			}),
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
	case len(s.Functions) == 0 || len(s.Functions) >= stateSeedsPerRun:
		return fmt.Errorf("--functions has %d entries and must have 1 to %d", len(s.Functions), stateSeedsPerRun-1)
	case s.Seed >= maxSeed:
		return fmt.Errorf("--seed %d must be below %d", s.Seed, maxSeed)
	case s.StateMB < 1:
		return fmt.Errorf("--state-mb %d must be at least 1", s.StateMB)
	case min(s.StartCount, s.RunningCount, s.EventBytes, s.WorkingSetMB, s.VersionCount, s.LargeTailCount, s.TailRate, s.LinkMbit) < 0, min(s.Hold, s.LeadIn) < 0:
		return errors.New("counts, sizes, --hold and --lead-in must not be negative")
	case s.Profile != report.ProfileBroadcast && s.Duration <= 0:
		return fmt.Errorf("--duration %s must be positive", s.Duration)
	case s.Profile == report.ProfileOverload && s.Hold <= 0:
		return fmt.Errorf("--hold %s must be positive, because it defines the capacity", s.Hold)
	case getScanPageCount(s) > s.StateMB*authorize.PagesPerMB:
		return fmt.Errorf("--working-set-mb %d needs more than --state-mb %d, which compresses by 2.5x", s.WorkingSetMB, s.StateMB)
	}
	return nil
}

// CountSlotsPerHost returns the slots that each of hostCount hosts needs for the profile.
func CountSlotsPerHost(s report.Settings, hostCount int) int {
	peakCount := float64(s.StartCount + s.RunningCount)
	switch s.Profile {
	case report.ProfileBroadcast:
		return 1
	case report.ProfileOverload:
		return 10
	case report.ProfileSustained:
		peakCount = float64(s.StartCount) / s.Duration.Seconds() * (s.Hold + time.Second).Seconds()
	}
	peakCount += float64(s.TailRate) * shortHold.Seconds()
	// In a small fleet, one crashed host would take all of the spare slots.
	return int(math.Ceil(peakCount * max(spareSlotFactor/float64(hostCount), survivorSlotFactor/float64(max(hostCount-1, 1)))))
}

// resolveSettings fills in the settings whose default depends on other settings or on the cluster.
func resolveSettings(s report.Settings, slotCount int) report.Settings {
	s.SlotCount = slotCount
	switch {
	case s.Profile == report.ProfileOverload && s.StartCount == 0:
		s.StartCount = int(overloadFactor * float64(slotCount) * s.Duration.Seconds() / s.Hold.Seconds())
	case s.Profile == report.ProfileBroadcast && s.StartCount == 0:
		s.StartCount = slotCount
	case s.Profile != report.ProfileSustained && s.Hold == 0:
		s.Hold = s.Duration + holdMargin
	}
	return s
}

// getScanPageCount returns the number of pages whose compressed size is the broadcast's working set.
func getScanPageCount(s report.Settings) int {
	return s.WorkingSetMB * 1_000_000 / authorize.RandomBytesPerPage
}
