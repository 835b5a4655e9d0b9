package gateway

import (
	"context"
	"net/http"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/storeadmin"
)

// finalizeUpgrade ignores absent nodes. One that returns with the earlier release is refused in the handshake.
func (g *Gateway) finalizeUpgrade(_ http.ResponseWriter, r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), catalogTimeout)
	defer cancel()
	if g.Members.WaitReady(ctx) != nil {
		return nil, problem.New(http.StatusServiceUnavailable, api.MembershipUnknownProblem)
	}
	view, versions := g.Members.View(), map[string]uint32{}
	for _, member := range slices.Concat(view.Gateways(), view.Schedulers(), view.Hosts()) {
		versions[member.Name] = getSupportedVersion(member)
	}
	version, err := storeadmin.FinalizeUpgrade(ctx, g.Router, versions)
	return api.Finalization{ClusterVersion: version}, err
}
