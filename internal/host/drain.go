package host

import "fmt"

// DescribeWork returns what stopping the host would lose, or "".
func (h *Host) DescribeWork() string {
	switch runningCount, unacknowledgedCount := h.runs.CountRuns(); {
	case runningCount > 0:
		return fmt.Sprintf("it runs %d invocations", runningCount)
	case unacknowledgedCount > 0:
		return fmt.Sprintf("it holds %d results that no store has saved yet", unacknowledgedCount)
	}
	return ""
}

func (h *Host) isDraining() bool {
	return h.config.Members.View().Member(h.config.Endpoint.Name()).GetDraining()
}
