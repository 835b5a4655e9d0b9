package bytebudget

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	gigabit       = 1e9
	megabyte      = 1_000_000
	maxEventBytes = 6 << 20
)

var startTime = time.Unix(1e9, 0)

// sendFlood offers an event of each function in every millisecond of ten seconds, with instant
// commits, and returns the admitted bytes a second.
func sendFlood(budget *Budget, eventSizes ...int) []float64 {
	const duration = 10 * time.Second
	rates := make([]float64, len(eventSizes))
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		for index, eventBytes := range eventSizes {
			if release := budget.Reserve(startTime.Add(elapsed), fmt.Sprint(index), eventBytes, 0); release != nil {
				rates[index] += float64(eventBytes) / duration.Seconds()
				release(true)
			}
		}
	}
	return rates
}

func fillWindow(budget *Budget, function string, eventBytes int) (releases []func(bool)) {
	for release := budget.Reserve(startTime, function, eventBytes, 0); release != nil; release = budget.Reserve(startTime, function, eventBytes, 0) {
		releases = append(releases, release)
	}
	return releases
}

func TestRateIsASixthOfTheLinkAndIsSharedEqually(t *testing.T) {
	const expectedRate = gigabit / 8 / 6
	for _, eventSizes := range [][]int{{50_000}, {250_000}, {maxEventBytes}, {megabyte, 50_000}, {megabyte, megabyte, 250_000}} {
		for _, rate := range sendFlood(New(gigabit), eventSizes...) {
			require.InEpsilon(t, expectedRate/float64(len(eventSizes)), rate, 0.05, eventSizes)
		}
	}
}

func TestUnknownLinkHasNoRateLimit(t *testing.T) {
	require.InEpsilon(t, 1000*megabyte, sendFlood(New(0), megabyte)[0], 1e-9)
}

func TestOneFunctionLeavesRoomForAnotherOfAnySize(t *testing.T) {
	for _, link := range []int64{0, gigabit} {
		for eventBytes, expectedCount := range map[int]int{20_000: 38, 250_000: 3, megabyte: 3, maxEventBytes: 1} {
			budget := New(link)
			require.Len(t, fillWindow(budget, "flood", eventBytes), expectedCount)
			require.NotNil(t, budget.Reserve(startTime, "other", maxEventBytes, 0))
		}
	}
}

func TestManyFunctionsShareOneWindow(t *testing.T) {
	budget, admittedCount := New(0), 0
	for index := range 100 {
		admittedCount += len(fillWindow(budget, fmt.Sprint(index), megabyte))
	}
	require.Equal(t, 6, admittedCount)
}

func TestFullWindowShrinksUntilTheRefusalsEnd(t *testing.T) {
	budget := New(0)
	for _, release := range fillWindow(budget, "flood", megabyte) {
		release(true)
	}
	releases := fillWindow(budget, "flood", megabyte)
	require.Len(t, releases, 1)
	releases[0](true)

	for range 3 {
		require.NotNil(t, budget.Reserve(startTime.Add(congestionInterval), "flood", megabyte, 0))
	}
}

func TestUnusedBytesAreRefundedAndIdleAccountsDeleted(t *testing.T) {
	budget := New(gigabit)
	for index := range 100 {
		release := budget.Reserve(startTime, fmt.Sprint(index/10), maxEventBytes, 0)
		require.NotNil(t, release)
		release(false)
	}
	require.Len(t, budget.accounts, 1)
}
