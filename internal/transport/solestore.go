package transport

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// severalStoresKey is the metadata key of a call whose sender knows that the cluster has more than one store.
const severalStoresKey = "burst-several-stores"

// MarkSoleStore records that this process runs a store whose --stores lists only itself. No member of a larger cluster
// does, so to a node that knows several stores it is a machine image from before the cluster grew. It must precede Serve.
func (e *Endpoint) MarkSoleStore() { e.isSoleStore = true }

// IsSoleStore reports whether MarkSoleStore was called.
func (e *Endpoint) IsSoleStore() bool { return e.isSoleStore }

// WithSeveralStores returns a context whose calls a sole store answers with Unavailable.
func WithSeveralStores(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, severalStoresKey, "")
}

func (e *Endpoint) checkStoreCount(ctx context.Context) error {
	if e.isSoleStore && len(metadata.ValueFromIncomingContext(ctx, severalStoresKey)) > 0 {
		return status.Errorf(codes.Unavailable, "the store at %s knows no other store, so its disk may be outdated", e.Address())
	}
	return nil
}
