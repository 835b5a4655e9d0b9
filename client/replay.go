package client

import (
	"context"

	"github.com/burst-runtime/burst/api"
)

// GetEvent returns the event of a failed invocation.
func (c *Client) GetEvent(ctx context.Context, function, id string) ([]byte, error) {
	return c.readInvocationPart(ctx, function, id, "/event")
}

// Replay submits the event of a failed invocation under a new ID, and returns as soon as that is accepted. An
// invocation has one replay: a second call returns the state of the first. The replay of a call between functions
// is its next try, which the caller may have made.
func (c *Client) Replay(ctx context.Context, function, failedID string) (*Invocation, error) {
	if err := api.ValidateInvocationID(failedID); err != nil {
		return nil, err
	}
	return c.Enqueue(ctx, Request{Function: function, ID: failedID, isReplay: true})
}
