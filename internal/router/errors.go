package router

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errNoLeader = errors.New("no leader is announced")

// NotLeaderError returns the error with which a store rejects a call for a group that it does not lead.
func NotLeaderError(groupID uint32) error {
	return status.Errorf(codes.Unavailable, "this store is not the leader of group %d", groupID)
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
