package fence

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// Router is implemented by *router.Router.
type Router interface {
	router.GroupCaller
	WaitReady(context.Context) error
	ShardCount() int
}

// Raise returns once half of the shards have committed fence, and their extensions of awaitedEpochs are older than extensionDuration.
func Raise(ctx context.Context, routes Router, fence *wire.Fence, awaitedEpochs []uint64, extensionDuration time.Duration) error {
	_, err := callShards(ctx, routes, getFenceQuorum,
		func(ctx context.Context, client wire.FencesClient, shard uint32) (*wire.Empty, error) {
			return client.RaiseFence(ctx, &wire.RaiseFenceRequest{Shard: shard, Fence: fence, AwaitedEpochs: awaitedEpochs, ExtensionMs: uint32(extensionDuration.Milliseconds())})
		})
	return err
}

// Probe returns once enough shards for a fence have confirmed their leaders, with those of epochs that they have extended within maxAge.
// It changes nothing.
func Probe(ctx context.Context, routes Router, epochs []uint64, maxAge time.Duration) (extendedEpochs []uint64, _ error) {
	verdicts, err := callShards(ctx, routes, getFenceQuorum, func(ctx context.Context, client wire.FencesClient, shard uint32) (*wire.FenceVerdict, error) {
		return client.ConsultFence(ctx, &wire.ConsultFenceRequest{Shard: shard, InspectedEpochs: epochs})
	})
	for _, verdict := range verdicts {
		for epoch, ageMs := range verdict.ExtensionAgesMs {
			if time.Duration(ageMs)*time.Millisecond < maxAge {
				extendedEpochs = append(extendedEpochs, epoch)
			}
		}
	}
	return extendedEpochs, err
}

func getFenceQuorum(shardCount int) int { return shardCount - shardCount/2 }

// Consult returns what any of a majority of the shards has withdrawn. The other epochs are extended from the start of the call.
func Consult(ctx context.Context, routes Router, epochs []uint64) (*wire.FenceVerdict, error) {
	verdicts, err := callShards(ctx, routes, func(shardCount int) int { return shardCount/2 + 1 },
		func(ctx context.Context, client wire.FencesClient, shard uint32) (*wire.FenceVerdict, error) {
			return client.ConsultFence(ctx, &wire.ConsultFenceRequest{Shard: shard, Epochs: epochs})
		})
	if err != nil {
		return nil, err
	}
	sum := &wire.FenceVerdict{}
	for _, verdict := range verdicts {
		sum.FencedEpochs, sum.TokenRevision = append(sum.FencedEpochs, verdict.FencedEpochs...), max(sum.TokenRevision, verdict.TokenRevision)
	}
	return sum, nil
}

// callShards calls every shard's leader, and returns the first answers that make a quorum.
func callShards[Answer any](
	ctx context.Context, routes Router, getQuorum func(shardCount int) int, call func(context.Context, wire.FencesClient, uint32) (Answer, error),
) (answers []Answer, err error) {
	if err := routes.WaitReady(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		answer Answer
		err    error
	}
	results := make(chan result, routes.ShardCount())
	for index := range uint32(cap(results)) {
		go func() {
			var answer Answer
			err := routes.Call(ctx, index+1, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
				answer, err = call(ctx, wire.NewFencesClient(conn), index+1)
				return err
			})
			results <- result{answer, err}
		}()
	}
	quorum := getQuorum(cap(results))
	for range cap(results) {
		if next := <-results; next.err != nil {
			err = next.err
		} else if answers = append(answers, next.answer); len(answers) == quorum {
			return answers, nil
		}
	}
	return nil, fmt.Errorf("%d of %d shards answered, expected %d: %w", len(answers), cap(results), quorum, err)
}
