package invoker

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadWaitsForALeaderOnlyWithALease(t *testing.T) {
	outage := strings.Repeat("unsent ", 100) + "COMPLETED"
	for name, test := range map[string]struct {
		script               string
		hasLease, isAnswered bool
	}{
		"outage with a lease":    {outage, true, true},
		"outage without a lease": {outage, false, false},
		"leader without a lease": {"COMPLETED", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				i, _ := newScriptedInvoker(test.script)
				start := time.Now()
				_, err := i.GetWhile(t.Context(), "f", "id", time.Minute, func() bool { return test.hasLease })
				if test.isAnswered {
					require.NoError(t, err)
				} else {
					require.ErrorAs(t, err, new(*UnconfirmedError))
					require.Zero(t, time.Since(start))
				}
			})
		})
	}
}
