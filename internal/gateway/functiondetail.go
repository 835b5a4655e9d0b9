package gateway

import (
	"cmp"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/activity"
	"github.com/burst-runtime/burst/internal/wire"
)

// addBacklogsLocked takes in one shard's queues.
func (s *statusCollector) addBacklogsLocked(backlogs map[string]*wire.BacklogStatus) {
	for function, backlog := range backlogs {
		queue := s.queues[function]
		queue.QueuedCount += uint64(backlog.RecordCount)
		if backlog.EarliestDueUnixNs != 0 {
			queue.QueueAgeMs = max(queue.QueueAgeMs, s.Clock.Now().Sub(time.Unix(0, backlog.EarliestDueUnixNs)).Milliseconds())
		}
		s.queues[function] = queue
		s.status.QueuedCount, s.status.QueueAgeMs = s.status.QueuedCount+uint64(backlog.RecordCount), max(s.status.QueueAgeMs, queue.QueueAgeMs)
	}
}

// describeDetail returns nil unless the requested function is known to be deployed. It follows collectStatus.
func (s *sampler) describeDetail(loads []api.FunctionLoad) *api.FunctionDetail {
	if len(s.versions) == 0 {
		return nil
	}
	current, detail := s.versions[0], &api.FunctionDetail{HostCount: len(s.Members.View().Hosts())}
	refusedCount := s.observation.RefusedCount
	for _, load := range loads {
		refusedCount -= min(refusedCount, load.RefusalCount)
		if load.Function == current.Function {
			detail.FunctionLoad = load
		}
	}
	detail.UnattributedRefusalCount = refusedCount + s.observation.UnconfirmedCount
	for _, version := range s.versions {
		counts := cmp.Or(s.observation.Functions[current.Function], &activity.Summary{}).Versions[version.Version]
		version.Activity = &api.VersionActivity{SuccessCount: counts.GetSuccessCount(), FailureCount: counts.GetFailureCount()}
		if version.Percent > 0 || version.IsStaged || len(version.Aliases) > 0 || counts != nil {
			detail.Versions = append(detail.Versions, version)
		}
	}
	if len(s.hosts) < detail.HostCount || s.status.IsMembershipUnknown {
		return detail
	}
	capacity := &api.FunctionCapacity{UsableSlotCount: min(s.usableSlotCount, cmp.Or(current.Config.MaxConcurrency, s.usableSlotCount))}
	for _, host := range s.hosts {
		capacity.PrewarmedCount += host.PrewarmedCount
	}
	readiness := assessReadiness(s.getSampledVersion(), 1, s.readiness, admissionState{isPaused: current.IsPaused, runCount: detail.UnfinishedCount})
	capacity.ReadySandboxCount, capacity.ReadyHostCount = min(readiness.Sandboxes, uint64(capacity.UsableSlotCount)), int(readiness.Hosts)
	detail.Capacity = capacity
	return detail
}
