package invoker

import (
	"context"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxURLLookups bounds the calls in flight that requests without a token can cause.
const maxURLLookups = 64

// GetURL asks a random shard for the URL settings of function. The error is always an *UnconfirmedError.
func (i *Invoker) GetURL(ctx context.Context, function string) (*wire.CurrentURL, error) {
	if i.config.Router.ShardCount() == 0 {
		return nil, newUnconfirmedError(errNoStore)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := i.urlLookups.Acquire(ctx, 1); err != nil {
		return nil, newUnconfirmedError(err)
	}
	defer i.urlLookups.Release(1)
	request := &wire.GetFunctionURLRequest{Shard: i.config.Router.ShardFor(function, uuid.NewString()), Function: function}
	current, err := router.CallMethod(ctx, i.config.Router, request.Shard, wire.NewLedgerClient, wire.LedgerClient.GetFunctionURL, request)
	if err != nil {
		return nil, newUnconfirmedError(err)
	}
	return current, nil
}
