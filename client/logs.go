package client

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
)

// FollowLogs passes what a function's runs write from now on to receive, until that fails or ctx ends. Its first line is a notice that
// it follows. It then outlasts the failures of gateways, with a notice for each gap.
func (c *Client) FollowLogs(ctx context.Context, function string, receive func(api.LogLine) error) error {
	notice := "following " + function
	for isFirst := true; isFirst || clock.Sleep(ctx, reconnectDelay); isFirst = false {
		response, err := c.sendIdempotent(ctx, http.MethodGet, formatFunctionPath(function)+"/logs", nil)
		if err == nil && response.StatusCode == http.StatusOK {
			err = receiveLogLines(response, api.LogLine{Time: time.Now().UTC(), Text: notice, IsNotice: true}, receive)
			response.Body.Close()
			notice = "following again; the lines since the connection ended are missing"
		} else if err == nil {
			err = readProblem(response)
			response.Body.Close()
		} else if !isFirst {
			continue
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// receiveLogLines returns only an error of receive.
func receiveLogLines(response *http.Response, first api.LogLine, receive func(api.LogLine) error) error {
	decoder, err := json.NewDecoder(response.Body), receive(first)
	for line := (api.LogLine{}); err == nil && decoder.Decode(&line) == nil; line = (api.LogLine{}) {
		err = receive(line)
	}
	return err
}
