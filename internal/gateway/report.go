package gateway

import (
	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func describeBuildReport(built *wire.BuildReport) *api.DeployReport {
	report := &api.DeployReport{
		Output: string(built.GetOutput()), ClosedConnections: built.GetClosedConnections(), EntropyCallSites: built.GetEntropyCallSites(),
	}
	for _, failure := range built.GetWarmupFailures() {
		report.WarmupFailures = append(report.WarmupFailures, api.WarmupFailure{
			EventNumber: failure.EventNumber, ErrorType: failure.ErrorType, ErrorObject: string(failure.ErrorObject), Output: string(failure.Output),
		})
	}
	return report
}
