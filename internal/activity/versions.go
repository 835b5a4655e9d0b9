package activity

import (
	"encoding/hex"
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

var versionInvocationsDescription = prometheus.NewDesc("burst_version_invocations_total",
	"Committed results by version, for the functions of burst_invocation_duration_seconds. A series ends after an hour without a result of the version.",
	[]string{"function", "version", "outcome"}, nil)

type versionCounts struct{ successCount, failureCount uint32 }

type versionEntry struct {
	totals         [len(outcomeLabels)]uint64
	recent         clock.Window[versionCounts]
	lastResultTime time.Time
}

// recordVersion takes the table's age. It ignores an invocation that has ended in the queue, without a version.
func (e *entry) recordVersion(manifest []byte, kind outcome, age time.Duration) {
	if len(manifest) == 0 {
		return
	}
	version := e.versions[string(manifest)]
	if version == nil {
		e.removeIdleVersions()
		version = &versionEntry{}
		e.versions[string(manifest)] = version
	}
	version.totals[kind]++
	version.lastResultTime = e.lastResultTime
	if current := version.recent.GetCurrent(age); kind == outcomeSuccess {
		current.successCount++
	} else if kind != outcomeCancelled {
		current.failureCount++
	}
}

func (e *entry) removeIdleVersions() {
	maps.DeleteFunc(e.versions, func(_ string, version *versionEntry) bool { return time.Since(version.lastResultTime) > idleTimeout })
}

func (e *entry) reportVersions(startAge, endAge time.Duration) map[string]*wire.VersionActivity {
	reports := map[string]*wire.VersionActivity{}
	for manifest, version := range e.versions {
		report := &wire.VersionActivity{}
		for age := startAge; age <= endAge; age += clock.WindowSlotDuration {
			report.SuccessCount += uint64(version.recent.GetAt(age).successCount)
			report.FailureCount += uint64(version.recent.GetAt(age).failureCount)
		}
		if report.SuccessCount+report.FailureCount > 0 {
			reports[hex.EncodeToString([]byte(manifest))] = report
		}
	}
	return reports
}

func (e *entry) buildVersionMetrics(function string) (metrics []prometheus.Metric) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for manifest, version := range e.versions {
		for kind, count := range version.totals {
			if count > 0 {
				metrics = append(metrics, prometheus.MustNewConstMetric(versionInvocationsDescription, prometheus.CounterValue, float64(count),
					function, hex.EncodeToString([]byte(manifest)), outcomeLabels[kind]))
			}
		}
	}
	return metrics
}
