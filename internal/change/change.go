// Package change carries the ID of an administrative change from a gateway to the stores.
//
// The catalog issues IDs in increasing order, and applies the changes of one subject once each and in
// that order. The ID is gRPC metadata, so every call that is made for one HTTP request has it.
package change

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"
)

const metadataKey = "burst-change-id"

// WithID returns a context whose gRPC calls belong to the change with the given ID.
func WithID(ctx context.Context, id uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, metadataKey, strconv.FormatUint(id, 10))
}

// GetID returns the change ID of the call that a gRPC server received, or zero if it has none.
func GetID(ctx context.Context) uint64 {
	return parseLastID(metadata.ValueFromIncomingContext(ctx, metadataKey))
}

// GetOutgoingID returns the ID of the last WithID.
func GetOutgoingID(ctx context.Context) uint64 {
	values, _ := metadata.FromOutgoingContext(ctx)
	return parseLastID(values.Get(metadataKey))
}

func parseLastID(values []string) (id uint64) {
	for _, value := range values {
		id, _ = strconv.ParseUint(value, 10, 64) // WithID wrote it.
	}
	return id
}
