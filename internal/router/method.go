package router

import (
	"context"

	"google.golang.org/grpc"
)

// GroupCaller reaches the leader of a Raft group. *Router implements it.
type GroupCaller interface {
	Call(ctx context.Context, groupID uint32, call func(context.Context, grpc.ClientConnInterface) error) error
}

// CallMethod calls a unary method of the client that newClient returns, on the leader of a group.
func CallMethod[Client, Request, Response any](
	ctx context.Context, groups GroupCaller, groupID uint32, newClient func(grpc.ClientConnInterface) Client,
	method func(Client, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	err = groups.Call(ctx, groupID, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		response, err = method(newClient(conn), ctx, request)
		return err
	})
	return response, err
}
