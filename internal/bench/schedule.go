package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

const (
	onsaleBackgroundHold = time.Second
	shortHold            = 20 * time.Millisecond
	sleeperHold          = time.Second
	minJobInterval       = 30 * time.Second
	bystanderRate        = 10
	recoveryCount        = 10
)

// arrival is one scheduled invocation.
type arrival struct {
	// at is measured from the start of the main traffic.
	at            time.Duration
	class         report.Class
	functionIndex int
	event         workload.Event
}

type scheduleBuilder struct {
	random   *rand.Rand
	keys     *rand.Zipf
	arrivals []arrival
}

// add schedules count arrivals as a Poisson process, conditioned on their count, over [from, from+duration].
func (b *scheduleBuilder) add(class report.Class, count int, from, duration time.Duration, event workload.Event, selectFunction func() int) {
	for range count {
		event.Key = b.keys.Uint64()
		at := from + time.Duration(b.random.Float64()*float64(duration))
		b.arrivals = append(b.arrivals, arrival{at, class, selectFunction(), event})
	}
}

// addJobs schedules 3 or 4 parallel calls of one function every one to two minJobIntervals, over [from, to].
func (b *scheduleBuilder) addJobs(functionIndex int, from, to time.Duration, event workload.Event) {
	drawDelay := func() time.Duration { return time.Duration(b.random.Int64N(int64(minJobInterval))) }
	for at := from + drawDelay(); at < to; at += minJobInterval + drawDelay() {
		class := report.ClassMain
		if at < 0 {
			class = report.ClassBackground
		}
		b.add(class, 3+b.random.IntN(2), at, 0, event, func() int { return functionIndex })
	}
}

// buildSchedule returns the whole load in send order. It depends only on the settings, so every part
// of a distributed run computes the same one. Function indexes refer to the result of listFunctions.
func buildSchedule(s report.Settings) []arrival {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	b := &scheduleBuilder{random: random, keys: workload.NewKeyGenerator(random)}
	holdFor := func(hold time.Duration) workload.Event { return workload.Event{HoldMs: hold.Milliseconds()} }
	countArrivals := func(rate int, duration time.Duration) int { return int(float64(rate) * duration.Seconds()) }
	selectMain := func() int { return random.IntN(len(s.Functions)) }
	selectSecond := func() int { return len(s.Functions) - 1 }
	mainEvent := workload.Event{HoldMs: s.Hold.Milliseconds(), SpinMs: s.Spin.Milliseconds(), ScanPages: getScanPageCount(s)}

	switch s.Profile {
	case report.ProfileCompute:
		selectMain = func() int { return 0 }
		b.add(report.ClassBystander, countArrivals(bystanderRate, s.LeadIn+s.Duration), -s.LeadIn, s.LeadIn+s.Duration, holdFor(sleeperHold), selectSecond)
		fallthrough
	case report.ProfileSteady, report.ProfileRedeploy, report.ProfileReplace:
		b.add(report.ClassBackground, int(float64(s.StartCount)*float64(s.LeadIn)/float64(s.Duration)), -s.LeadIn, s.LeadIn, mainEvent, selectMain)
	case report.ProfilePeriodic:
		for index := range s.Functions {
			b.addJobs(index, -s.LeadIn, s.Duration, mainEvent)
		}
	case report.ProfileOnsale:
		b.add(report.ClassBackground, countArrivals(s.RunningCount, s.LeadIn), -s.LeadIn, s.LeadIn, holdFor(onsaleBackgroundHold), selectMain)
		if tailCount := countTailFunctions(s); tailCount > 0 {
			ranks := workload.NewZipf(random, tailCount)
			duration := s.LeadIn + s.Duration
			b.add(report.ClassTail, countArrivals(s.TailRate, duration), -s.LeadIn, duration, holdFor(shortHold), func() int {
				return len(s.Functions) + int(ranks.Uint64())
			})
		}
	case report.ProfileOverload, report.ProfileRateOverload:
		selectMain = func() int { return 0 }
		b.add(report.ClassBystander, countArrivals(bystanderRate, s.Duration), 0, s.Duration, holdFor(shortHold), selectSecond)
		b.add(report.ClassRecovery, recoveryCount, s.Duration+s.Hold+holdMargin, time.Second, holdFor(0), selectMain)
	case report.ProfileMixed:
		ranks := workload.NewZipf(random, len(s.Functions)+countTailFunctions(s))
		selectMain = func() int { return int(ranks.Uint64()) }
		fallthrough
	default:
		b.add(report.ClassBackground, s.RunningCount, -s.LeadIn, min(s.LeadIn, time.Second), holdFor(s.LeadIn+s.Hold), selectMain)
	}
	b.add(report.ClassMain, s.StartCount, 0, s.Duration, mainEvent, selectMain)
	if s.Profile == report.ProfileMixed {
		frontLoad(b.arrivals[s.RunningCount:], s.Duration)
	}
	slices.SortStableFunc(b.arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return b.arrivals
}

// frontLoad turns a constant rate over duration into one that falls linearly from twice the mean to zero.
func frontLoad(arrivals []arrival, duration time.Duration) {
	for index := range arrivals {
		at := &arrivals[index].at
		*at = duration - time.Duration(math.Sqrt(float64(duration)*float64(*at)))
	}
}

// selectPart returns the share of one of partCount generators, where part counts from 1.
func selectPart[T any](items []T, part, partCount int) []T {
	var selected []T
	for index := part - 1; index < len(items); index += partCount {
		selected = append(selected, items[index])
	}
	return selected
}
