package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// A repeat runs a call again if its ID is missing here, and two failures have expired before its success.
func TestFailedCallSavesEveryReportedCallID(t *testing.T) {
	report := &wire.CompleteRequest{Result: &wire.Result{FunctionError: "ValueError"}}
	for index := range 1000 {
		report.CallIds = append(report.CallIds, fmt.Sprintf("call-%032x-0-0-r2", index))
	}
	record := &wire.LedgerRecord{CallContext: &wire.CallContext{RequestId: "call-1"}}
	require.Equal(t, report.CallIds, addCallIDs(record, report).CallIds)
}
