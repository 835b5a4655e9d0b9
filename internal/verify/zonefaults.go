package verify

import (
	"errors"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
	"github.com/burst-runtime/burst/internal/wire"
)

// RemoveUnfitFaultKinds removes the faults of zones from kinds unless cluster has three zones. cluster may be nil.
func RemoveUnfitFaultKinds(kinds []string, cluster *localcluster.Cluster) ([]string, error) {
	if cluster == nil || len(localcluster.ListZones(cluster.ListNodes())) >= wire.MinZoneCount {
		return kinds, nil
	}
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return strings.HasPrefix(kind, history.RoleZone+":") })
	if len(kinds) == 0 {
		return nil, errors.New("the faults of zones need a cluster with three zones; pass --zones 3")
	}
	return kinds, nil
}

// listZoneSteps returns the steps of a zone's fault. The other zones must finish invocations while it is away.
func (s *runState) listZoneSteps(fault *plannedFault) []step {
	cluster, wait := s.options.Cluster, fault.waitForDuration
	onZone := func(steps ...step) step { return onNodes(cluster.ListZoneNodes(fault.Node), steps...) }
	switch fault.Action {
	case history.ActionIsolate:
		return s.listServiceCheckSteps(fault, onZone(cluster.Isolate), wait, onZone(cluster.Heal))
	case history.ActionWipe:
		return s.listServiceCheckSteps(fault, onZone(cluster.Kill, cluster.Wipe), wait, onZone(cluster.Restart))
	case history.ActionRollback:
		return append([]step{onZone(cluster.Kill, s.saveDisk, cluster.Restart), s.waitForNodeRecovery},
			s.listServiceCheckSteps(fault, onZone(cluster.Kill, s.restoreDisk), wait, onZone(cluster.Restart))...)
	default:
		return s.listServiceCheckSteps(fault, onZone(cluster.Kill), wait, onZone(cluster.Restart))
	}
}
