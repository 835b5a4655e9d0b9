package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// failingBalancer is one endpoint whose first requests, apart from those for a change ID, end with statuses. Zero is a broken connection.
type failingBalancer struct {
	statuses  []int
	changeIDs []string
}

func (b *failingBalancer) RoundTrip(request *http.Request) (*http.Response, error) {
	status, body := http.StatusCreated, `{"id": 7}`
	if request.URL.Path != "/v1/changes" {
		b.changeIDs = append(b.changeIDs, request.Header.Get(api.HeaderChangeID))
		if status, body = b.statuses[min(len(b.changeIDs), len(b.statuses))-1], `{"version": "a"}`; status == 0 {
			return nil, io.ErrUnexpectedEOF
		}
	}
	return &http.Response{StatusCode: status, Header: request.Header, Body: io.NopCloser(strings.NewReader(body)), Request: request}, nil
}

func TestRequestThroughOneEndpointIsRepeatedAfterALostResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		send := func(call func(*client.Client, context.Context, string, string) (api.Version, error), statuses ...int) ([]string, error) {
			balancer := &failingBalancer{statuses: statuses}
			c, err := client.New(client.Config{Endpoints: []string{"http://balancer.test"}, HTTPClient: &http.Client{Transport: balancer}})
			require.NoError(t, err)
			_, err = call(c, t.Context(), "shop", "")
			return balancer.changeIDs, err
		}
		ids, err := send((*client.Client).Rollback, 0, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusOK)
		require.NoError(t, err)
		require.Equal(t, []string{"7", "7", "7", "7"}, ids)

		for _, status := range []int{0, http.StatusGatewayTimeout, http.StatusServiceUnavailable} {
			_, err = send((*client.Client).Rollback, status)
			require.ErrorContains(t, err, "change 7 may have taken effect")
			require.True(t, client.IsTemporaryError(err))
		}
		ids, err = send((*client.Client).Rollback, 0, http.StatusConflict)
		problem, _ := errors.AsType[*api.Problem](err)
		require.Equal(t, []int{2, http.StatusConflict}, []int{len(ids), problem.Status})

		_, err = send((*client.Client).GetVersion, 0, http.StatusOK)
		require.NoError(t, err)
	})
}

func TestGetReturnsARefusedErrorFor503(t *testing.T) {
	balancer := &failingBalancer{statuses: []int{http.StatusServiceUnavailable}}
	c, err := client.New(client.Config{Endpoints: []string{"http://balancer.test"}, HTTPClient: &http.Client{Transport: balancer}})
	require.NoError(t, err)
	_, err = c.Get(t.Context(), "shop", "order-1", 0)
	refused, isRefused := errors.AsType[*client.RefusedError](err)
	require.True(t, isRefused, "%v", err)
	require.Equal(t, "order-1", refused.ID)
	require.Positive(t, refused.RetryAfter)
}

// vanishingGateway loses the response to the first change, and refuses every later connection.
type vanishingGateway struct{ failingBalancer }

func (g *vanishingGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	if len(g.changeIDs) > 0 {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	return g.failingBalancer.RoundTrip(request)
}

func TestUpdateWithoutAnAnswerMayHaveTakenEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		update := func(transport http.RoundTripper) error {
			c, err := client.New(client.Config{Endpoints: []string{"http://gateway.test"}, HTTPClient: &http.Client{Transport: transport}})
			require.NoError(t, err)
			_, err = c.Update(t.Context(), "shop", api.UpdateRequest{})
			require.Error(t, err)
			return err
		}
		const notice = "change 7 may have taken effect"
		require.ErrorContains(t, update(&vanishingGateway{failingBalancer{statuses: []int{0}}}), notice)
		require.ErrorContains(t, update(&failingBalancer{statuses: []int{http.StatusServiceUnavailable}}), notice)
		require.NotContains(t, update(&failingBalancer{statuses: []int{0, http.StatusBadRequest}}).Error(), notice)
		require.NotContains(t, update(&vanishingGateway{failingBalancer{changeIDs: []string{"earlier"}}}).Error(), "may have")
	})
}
