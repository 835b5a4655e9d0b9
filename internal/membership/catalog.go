package membership

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// CallCatalog calls a method of wire.CatalogClient on the catalog's leader, and repeats it after a failover
// until timeout.
func CallCatalog[Request, Response any](
	ctx context.Context, groups router.GroupCaller, timeout time.Duration,
	method func(wire.CatalogClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return router.CallMethod(ctx, groups, router.CatalogGroup, wire.NewCatalogClient, method, request)
}
