package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/storeadmin"
)

// finalizeUpgrade counts the absent nodes of the earlier release, which may only be cut off, until they are drained or forgotten.
func (g *Gateway) finalizeUpgrade(_ http.ResponseWriter, r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), catalogTimeout)
	defer cancel()
	if g.Members.WaitReady(ctx) != nil {
		return nil, problem.New(http.StatusServiceUnavailable, api.MembershipUnknownProblem)
	}
	view, versions := g.Members.View(), map[string]uint32{}
	for _, member := range slices.Concat(view.Gateways(), view.Schedulers(), view.Hosts()) {
		versions[member.Name] = selectLowerVersion(versions[member.Name], getSupportedVersion(member))
	}
	statusCtx, cancelStatus := context.WithTimeout(ctx, inspectTimeout)
	defer cancelStatus()
	status, err := g.newStatusCollector().collectStatus(statusCtx)
	if err != nil {
		return nil, err
	}
	for _, node := range status.AbsentNodes {
		if node.BlocksFinalization(status.ClusterVersion) {
			versions[node.Name] = node.SupportedVersion
		}
	}
	version, err := storeadmin.FinalizeUpgrade(ctx, g.Router, versions)
	return api.Finalization{ClusterVersion: version}, err
}

// selectLowerVersion combines the versions of the processes that share a name. Zero is an unknown version.
func selectLowerVersion(a, b uint32) uint32 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
