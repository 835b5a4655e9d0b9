package membership

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/store/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// CallCatalog calls a method of wire.CatalogClient on the catalog's leader, and repeats it after a failover
// until timeout.
func CallCatalog[Request, Response any](
	ctx context.Context, groups GroupCaller, timeout time.Duration,
	method func(wire.CatalogClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = groups.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		response, err = method(wire.NewCatalogClient(conn), ctx, request)
		return err
	})
	return response, err
}
