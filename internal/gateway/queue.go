package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

func parseQueueParameters(r *http.Request, request *invoker.Request) (err error) {
	if r.URL.RawQuery == "" {
		return nil
	}
	query := r.URL.Query()
	if request.IsQueued, err = strconv.ParseBool(cmp.Or(query.Get("queue"), "false")); err != nil {
		return problem.New(http.StatusBadRequest, "queue=%.40q must be true or false", query.Get("queue"))
	}
	if !query.Has("delay") {
		return nil
	}
	if request.Delay, err = time.ParseDuration(query.Get("delay")); err != nil || request.Delay < 0 || request.Delay > api.MaxQueueDelay {
		return problem.New(http.StatusBadRequest, "delay=%.40q must be a duration such as 10m, of at most %s", query.Get("delay"), api.MaxQueueDelay)
	}
	if !request.IsQueued {
		return problem.New(http.StatusBadRequest, "delay=%s needs queue=true", request.Delay)
	}
	return nil
}

func (g *Gateway) setPaused(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.PauseRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	return g.catalog.ChangeRouting(r.Context(), &wire.RoutingChange{Function: r.PathValue("function"), Kind: &wire.RoutingChange_SetPaused{SetPaused: request.IsPaused}})
}

// cancelInvocation answers from the saved result, so a repeat of the request gets the same answer.
func (g *Gateway) cancelInvocation(w http.ResponseWriter, r *http.Request) (any, error) {
	request := &wire.CancelRequest{Function: r.PathValue("function"), InvocationId: r.PathValue("id")}
	if _, err := parseInvocationRequest(r, request.InvocationId); err != nil {
		return nil, err
	}
	if g.Router.ShardCount() == 0 {
		return nil, errNoStore
	}
	request.Shard = g.Router.ShardFor(request.Function, request.InvocationId)
	if _, err := g.newShardClient(request.Shard).Cancel(r.Context(), request); err != nil {
		return nil, err
	}
	state, err := g.invoker.Get(r.Context(), request.Function, request.InvocationId, 0)
	if err != nil {
		return nil, invoker.DescribeUnconfirmed(w, request.InvocationId, err)
	}
	switch err := invoker.CheckAccepted(w, request.Function, request.InvocationId, state); {
	case err != nil:
		return nil, err
	case state.Result == nil:
		return nil, fmt.Errorf("invocation %q was accepted during the request; send it again", request.InvocationId)
	case state.Result.FunctionError != api.ErrorCancelled:
		return nil, problem.New(http.StatusConflict, "invocation %q has finished already", request.InvocationId)
	}
	return api.CancelResult{CancelledCount: 1}, nil
}

func (g *Gateway) cancelQueue(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.CancelRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	if g.Endpoint.GetClusterVersion() < clusterversion.V8 {
		return g.cancelQueueInShards(r, request)
	}
	response, err := g.catalog.CancelQueue(r.Context(), &wire.CancelRequest{Function: r.PathValue("function"), IncludesRunning: request.IncludesRunning})
	return api.CancelResult{CancelledCount: response.GetCancelledCount()}, err
}

// cancelQueueInShards serves until an upgrade from cluster version 7, whose catalog knows no cancellation, is finalized.
func (g *Gateway) cancelQueueInShards(r *http.Request, request api.CancelRequest) (any, error) {
	function, shardCount := r.PathValue("function"), uint32(g.Router.ShardCount())
	if shardCount == 0 {
		return nil, errNoStore
	}
	var calls errgroup.Group
	var cancelledCount atomic.Int64
	for shard := uint32(1); shard <= shardCount; shard++ {
		calls.Go(func() error {
			response, err := g.newShardClient(shard).Cancel(r.Context(), &wire.CancelRequest{Shard: shard, Function: function, IncludesRunning: request.IncludesRunning})
			cancelledCount.Add(response.GetCancelledCount())
			return err
		})
	}
	err := calls.Wait()
	if err == nil && cancelledCount.Load() == 0 { // The name may be misspelled.
		_, err = g.catalog.GetVersion(r.Context(), &wire.VersionKey{Function: function})
	}
	return api.CancelResult{CancelledCount: cancelledCount.Load()}, err
}
