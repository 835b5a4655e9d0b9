package client

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"

	"github.com/burst-runtime/burst/api"
)

// change sends the tries of one administrative change under one ID. The ID is issued before the first try
// is sent, so no delay of a try can order it after a later change.
type change struct {
	// issuer requests the ID, and sender sends the tries.
	issuer, sender *Client
	id             uint64
}

func (c *change) send(ctx context.Context, method, endpoint, path string, header http.Header, body io.Reader) (*http.Response, error) {
	if c.id == 0 {
		if err := c.requestID(ctx, endpoint); err != nil {
			return nil, err
		}
	}
	fullHeader := http.Header{}
	maps.Copy(fullHeader, header)
	fullHeader.Set(api.HeaderChangeID, strconv.FormatUint(c.id, 10))
	response, err := c.sender.send(ctx, method, endpoint, path, fullHeader, body)
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		if err = checkHeader(response, api.HeaderChangeID, fullHeader.Get(api.HeaderChangeID)); err != nil {
			response.Body.Close()
			return nil, err
		}
	}
	return response, err
}

// describeUnanswered returns the error for a change whose tries have ended with err, and without a final answer.
func (c *change) describeUnanswered(err error) error {
	if c.id == 0 {
		return err
	}
	return fmt.Errorf("%w; change %d may have taken effect, so check before you make it again", err, c.id)
}

func (c *change) requestID(ctx context.Context, endpoint string) error {
	response, err := c.issuer.send(ctx, http.MethodPost, endpoint, "/v1/changes", nil, nil)
	if err != nil {
		return err
	}
	var issued api.Change
	err = decodeResponse(response, &issued)
	c.id = issued.ID
	return err
}
