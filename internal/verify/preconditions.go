package verify

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/gateway/health"
)

// checkLocalCluster refuses a cluster that would fail the rule on recovery through no fault of its own.
func (s *runState) checkLocalCluster() error {
	cluster := s.options.Cluster
	if cluster == nil {
		return nil
	}
	missing := health.ListMissingNodes(func(role string) int { return len(cluster.NodeNames(role)) })
	if len(missing) > 0 && (s.options.FaultCount > 0 || s.options.UpgradeBinary != "") {
		return fmt.Errorf("faults need a cluster that can lose a node, with %s; add nodes or pass --faults 0", strings.Join(missing, ", "))
	}
	if err := s.checkNodesRunning(); err != nil {
		return fmt.Errorf("every node must be running at the start: %w", err)
	}
	return nil
}

// checkRetention refuses a run whose results could expire, since the checker would take them for lost. A retention of
// zero is unknown, as with the nodes of an earlier release.
func checkRetention(retention, minDuration time.Duration) error {
	if retention > 0 && retention <= minDuration {
		return fmt.Errorf("--duration %s must be shorter than the stores' --result-retention %s, because every result is read again at the end", minDuration, retention)
	}
	return nil
}

// limitToRetention ends a run that outlasts the retention because of its faults or its invocation count.
func limitToRetention(ctx context.Context, retention time.Duration) (context.Context, context.CancelFunc) {
	if retention == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, retention,
		fmt.Errorf("the run has no verdict, because it outlasted the stores' --result-retention %s; raise that or shorten the run", retention))
}
