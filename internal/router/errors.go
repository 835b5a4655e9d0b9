package router

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

var errNoLeader = errors.New("no leader is announced")

// NotLeaderError returns the error with which a store rejects a call for a group that it does not
// lead. Its gRPC code is Unavailable.
func NotLeaderError(groupID uint32) error {
	plain := status.Newf(codes.Unavailable, "this store is not the leader of group %d", groupID)
	detailed, _ := plain.WithDetails(&wire.NotLeader{Group: groupID}) // fails only for code OK
	return detailed.Err()
}

// IsNotLeader reports whether err is or wraps a NotLeaderError, also after it has crossed gRPC.
func IsNotLeader(err error) bool {
	return slices.ContainsFunc(status.Convert(err).Details(), func(detail any) bool {
		_, isNotLeader := detail.(*wire.NotLeader)
		return isNotLeader
	})
}

// expiredError reports that a call's context ended before a leader answered.
type expiredError struct {
	groupID    uint32
	contextErr error
	lastErr    error
}

func (e *expiredError) Error() string {
	return fmt.Sprintf("call leader of group %d: %v (last try: %v)", e.groupID, e.contextErr, e.lastErr)
}

func (e *expiredError) Unwrap() error { return e.contextErr }

// GRPCStatus gives the error the code of its context error.
func (e *expiredError) GRPCStatus() *status.Status {
	return status.New(status.FromContextError(e.contextErr).Code(), e.Error())
}
