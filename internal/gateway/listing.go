package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// listInvocations fails unless every shard answers, because a partial list would hide failures.
func (g *Gateway) listInvocations(_ http.ResponseWriter, r *http.Request) (any, error) {
	request, err := g.parseListRequest(r)
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	limit := int(request.Limit)
	request.Limit++ // shows whether another page follows
	lists, err := g.listOnEveryShard(r.Context(), request)
	if err != nil {
		return nil, err
	}
	var summaries []*wire.InvocationSummary
	for _, list := range lists {
		summaries = append(summaries, list.Summaries...)
	}
	if len(summaries) == 0 && request.After == nil && !slices.ContainsFunc(lists, (*wire.InvocationList).GetIsFunctionDeployed) {
		return nil, problem.New(http.StatusNotFound, "function %q is not deployed", request.Function)
	}
	slices.SortFunc(summaries, wire.CompareSummaries)
	page := api.InvocationPage{Invocations: []api.InvocationSummary{}}
	for _, summary := range summaries[:min(len(summaries), limit)] {
		page.Invocations = append(page.Invocations, describeSummary(summary))
	}
	if len(summaries) > limit {
		last := summaries[limit-1]
		cursor, err := proto.Marshal(&wire.ListInvocationsRequest{
			SinceUnixNs: request.SinceUnixNs, After: &wire.InvocationSummary{ArrivalUnixNs: last.ArrivalUnixNs, InvocationId: last.InvocationId},
		})
		if err != nil {
			return nil, fmt.Errorf("encode cursor: %w", err)
		}
		page.NextCursor = base64.RawURLEncoding.EncodeToString(cursor)
	}
	return page, nil
}

func (g *Gateway) parseListRequest(r *http.Request) (*wire.ListInvocationsRequest, error) {
	query := r.URL.Query()
	request := &wire.ListInvocationsRequest{Function: r.PathValue("function")}
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(api.DefaultListLimit)))
	if err != nil || limit < 1 || limit > api.MaxListLimit {
		return nil, fmt.Errorf("limit=%.40q must be from 1 to %d", query.Get("limit"), api.MaxListLimit)
	}
	request.Limit = uint32(limit)
	if request.OnlyFailed, err = strconv.ParseBool(cmp.Or(query.Get("failed"), "false")); err != nil {
		return nil, fmt.Errorf("failed=%.40q must be true or false", query.Get("failed"))
	}
	if text := query.Get("since"); text != "" {
		age, err := time.ParseDuration(text)
		if err != nil || age <= 0 {
			return nil, fmt.Errorf("since=%.40q must be a positive duration such as 10m", text)
		}
		request.SinceUnixNs = g.Clock.Now().UnixNano() - int64(age)
	}
	if text := query.Get("cursor"); text != "" {
		cursor := &wire.ListInvocationsRequest{}
		if encoded, err := base64.RawURLEncoding.DecodeString(text); err != nil || proto.Unmarshal(encoded, cursor) != nil || cursor.After == nil {
			return nil, fmt.Errorf("cursor=%.40q is not the next_cursor of a page", text)
		}
		if err := api.ValidateInvocationID(cursor.After.InvocationId); err != nil {
			return nil, fmt.Errorf("cursor: %w", err)
		}
		request.SinceUnixNs, request.After = cursor.SinceUnixNs, &wire.InvocationSummary{ArrivalUnixNs: cursor.After.ArrivalUnixNs, InvocationId: cursor.After.InvocationId}
	}
	return request, nil
}

func (g *Gateway) listOnEveryShard(ctx context.Context, request *wire.ListInvocationsRequest) ([]*wire.InvocationList, error) {
	lists := make([]*wire.InvocationList, g.Router.ShardCount())
	if len(lists) == 0 {
		return nil, errNoStore
	}
	calls, ctx := errgroup.WithContext(ctx)
	for index := range lists {
		shardRequest := proto.CloneOf(request)
		shardRequest.Shard = uint32(index + 1)
		calls.Go(func() (err error) {
			if lists[index], err = g.newShardClient(shardRequest.Shard).ListInvocations(ctx, shardRequest); err != nil {
				return fmt.Errorf("list the invocations of shard %d: %w", shardRequest.Shard, err)
			}
			return nil
		})
	}
	return lists, calls.Wait()
}

func describeSummary(summary *wire.InvocationSummary) api.InvocationSummary {
	state := api.StateSucceeded
	if summary.IsUnfinished {
		state = api.StateUnfinished
	} else if summary.FunctionError != "" {
		state = api.StateFailed
	}
	return api.InvocationSummary{
		ID: summary.InvocationId, Time: time.Unix(0, summary.ArrivalUnixNs).UTC(),
		Version: hex.EncodeToString(summary.Manifest), State: state, ErrorType: summary.FunctionError,
	}
}
