package report

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSplitOverheadAddsUpToTheOverhead(t *testing.T) {
	sample := Sample{Lag: 1 * ms, Submitted: 3 * ms, Accepted: 6 * ms, Entered: 10 * ms, Work: 5 * ms, Hold: time.Second, Returned: 1021 * ms, Finished: 1028 * ms}
	require.Equal(t, [...]time.Duration{1 * ms, 2 * ms, 3 * ms, 4 * ms, 5 * ms, 6 * ms, 7 * ms}, sample.splitOverhead())

	// The first try got 503 and started the run, to which the second try attached.
	sample.Submitted, sample.Accepted = 60*ms, 61*ms
	require.Equal(t, [...]time.Duration{1 * ms, 9 * ms, 0, 0, 5 * ms, 6 * ms, 7 * ms}, sample.splitOverhead())
}

func TestBreakdownLocatesTheSlowestInvocations(t *testing.T) {
	first, second := newRecording(1, 2), newRecording(2, 2)
	for index := range first.Samples {
		first.Samples[index].Host, second.Samples[index].Host = fmt.Sprint("host-", index%10), "host-0"
	}
	slow, rerun := &second.Samples[60], &second.Samples[0]
	slow.Host, slow.MajorFaults, slow.Work = "slow-host", 40, 900*ms
	slow.Returned, slow.Finished = slow.Returned+slow.Work, slow.Finished+slow.Work
	rerun.Attempt, rerun.Entered, rerun.Finished = 2, 5*time.Second, time.Minute

	report, err := Build(first, second)
	require.NoError(t, err)
	breakdown := report.Breakdowns[ClassMain]
	require.Equal(t, Slowest{
		Count: 2, ByLongestPhase: map[string]int{"restore": 2}, ByExample: map[string]int{"": 2},
		ByHost: map[string]int{"host-0": 1, "host-9": 1}, ByInterval: map[string]int{"500ms": 2},
	}, breakdown.SlowestStart)
	require.Equal(t, map[string]int{"restore": 1, "work": 1}, breakdown.SlowestOverhead.ByLongestPhase)
	require.Equal(t, 1, breakdown.SlowestOverhead.ByHost["slow-host"])
	require.Equal(t, Phase{"work", Distribution{Count: 199, P999: 900, Max: 900}, 0, 450}, breakdown.Phases[4])
	require.Equal(t, Milestone{"first start", Distribution{11, 56, 100, 661, 661, 661}, "slow-host"}, report.Milestones[1])
	require.Equal(t, Milestone{"last work with a major fault", Distribution{1, 1561, 1561, 1561, 1561, 1561}, "slow-host"}, report.Milestones[3])
	require.Equal(t, Milestone{"last start", Distribution{11, 1046, 1090, 5000, 5000, 5000}, "host-0"}, report.Milestones[4])

	var text strings.Builder
	require.NoError(t, report.WriteText(&text, true))
	require.Regexp(t, `The 2 slowest overheads +longest phase: restore x1, work x1; 20.0 major faults each`, text.String())
}
