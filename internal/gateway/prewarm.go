package gateway

import (
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) prewarm(w http.ResponseWriter, r *http.Request) error {
	request := api.PrewarmRequest{HoldMs: uint32(api.DefaultPrewarmHold.Milliseconds())}
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	command := &wire.PrewarmRequest{Function: r.PathValue("function"), Concurrency: request.Concurrency, HoldMs: request.HoldMs}
	if !request.At.IsZero() {
		command.AtUnixMs = request.At.UnixMilli()
	}
	response, err := callCatalog(r.Context(), g.Router, wire.CatalogClient.Prewarm, command)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, api.PrewarmResult{
		Scheduled: response.Scheduled, Sandboxes: response.SandboxCount, Hosts: response.HostCount,
	})
}
