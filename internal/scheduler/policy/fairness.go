package policy

import (
	"slices"
	"time"
)

const (
	// standingHeadroomDivisor and contendedHeadroomDivisor give the headroom as a fraction of the slots.
	standingHeadroomDivisor  = 50
	contendedHeadroomDivisor = 20
	// activityWindow is how long a function counts as competing after its last arrival.
	activityWindow = 5 * time.Second
)

// fairness keeps one function from starving the others. A function that holds an equal share of the
// slots or more may not take the last few, the headroom. Others take them, and the headroom is refilled
// from whatever finishes, so under lasting overload the shares converge to max-min fairness.
//
// While CPU limits the starts, the free slots are the few that hosts can start now. The headroom is
// then one start, and a function's share is judged by its arrivals.
type fairness struct {
	// functions holds the functions with a busy slot or a recent arrival.
	functions      map[string]*function
	lastArrival    string
	contendedUntil time.Time
	isShortOfCPU   bool
	arrivals       decayingCount
}

type function struct {
	busyCount     int
	lastArrivalAt time.Time
	arrivals      decayingCount
}

func newFairness() fairness {
	return fairness{functions: make(map[string]*function), arrivals: decayingCount{window: time.Second}}
}

func (f *fairness) getFunction(name string) *function {
	if f.functions[name] == nil {
		f.functions[name] = &function{arrivals: decayingCount{window: f.arrivals.window}}
	}
	return f.functions[name]
}

func (f *fairness) addBusy(name string, count int) {
	if name != "" && count != 0 {
		f.getFunction(name).busyCount += count
	}
}

// recordArrival widens the headroom when functions' arrivals interleave, or when a function below
// its share finds the cell full.
func (f *fairness) recordArrival(name string, slots, freeSlots int, now time.Time) {
	entry := f.getFunction(name)
	entry.arrivals.add(1, now)
	f.arrivals.add(1, now)
	isInterleaved := f.lastArrival != name && now.Sub(entry.lastArrivalAt) < activityWindow
	isStarved := freeSlots == 0 && len(f.functions) > 1 && !f.holdsShare(entry, slots, now)
	if isInterleaved || isStarved {
		f.contendedUntil = now.Add(activityWindow)
	}
	f.lastArrival, entry.lastArrivalAt = name, now
}

func (f *fairness) getHeadroom(slots int, now time.Time) int {
	switch isContended := now.Before(f.contendedUntil); {
	case f.isShortOfCPU:
		return countIf(isContended)
	case isContended:
		// A single slot would refuse the second of two arrivals that overlap.
		return max(slots/contendedHeadroomDivisor, 1+countIf(slots >= contendedHeadroomDivisor))
	}
	return slots / standingHeadroomDivisor
}

func (f *fairness) holdsShare(entry *function, slots int, now time.Time) bool {
	if f.isShortOfCPU {
		return entry.arrivals.getCount(now) >= f.arrivals.getCount(now)/float64(len(f.functions))
	}
	return entry.busyCount > 0 && entry.busyCount >= (slots-f.getHeadroom(slots, now))/len(f.functions)
}

// mustYield reports whether the free slots are kept from a function.
func (f *fairness) mustYield(name string, slots, freeSlots int, now time.Time) bool {
	return freeSlots > 0 && freeSlots <= f.getHeadroom(slots, now) && f.holdsShare(f.getFunction(name), slots, now)
}

// listLimited returns the functions that may not take the headroom, sorted.
func (f *fairness) listLimited(slots int, now time.Time) []string {
	var names []string
	for name, entry := range f.functions {
		if f.holdsShare(entry, slots, now) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (f *fairness) removeInactive(now time.Time) {
	for name, entry := range f.functions {
		if entry.busyCount == 0 && now.Sub(entry.lastArrivalAt) >= activityWindow {
			delete(f.functions, name)
		}
	}
}
