package checkout

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/probe"
)

const (
	// answerTimeout is the time after which an order or its ticket counts as lost.
	answerTimeout = 2 * time.Minute
	// unknownRetryDelay separates the tries of an order whose outcome is unknown.
	unknownRetryDelay = 100 * time.Millisecond
)

// outcome is what the buyer saw. Its durations count from the order's scheduled send time.
type outcome struct {
	// statusCode is that of the last try, or zero if it had no response; body then holds the error.
	statusCode int
	body       []byte
	tryCount   int
	// wasUnknown says that some try may have been accepted without an answer.
	wasUnknown bool
	// sendLag is the generator's own delay.
	sendLag time.Duration
	// decision is the time to the first try's refusal, or else its send lag and the gateway's time to accept it.
	decision time.Duration
	latency  time.Duration
}

// receipt is the shop's response body. The times are Unix times.
type receipt struct {
	Order, Charge   string
	StartMs, HeldMs int64
}

// isCompleted says that the shop sold the seat, or found it held or the card declined.
func (o outcome) isCompleted() bool {
	return o.statusCode == http.StatusOK || o.statusCode == http.StatusConflict || o.statusCode == http.StatusPaymentRequired
}

func (o outcome) isRefused() bool { return o.statusCode == http.StatusTooManyRequests }

func (o outcome) isUnknown() bool {
	return o.statusCode == 0 || o.statusCode == http.StatusServiceUnavailable
}

// generator sends orders over HTTP/1.1, as a proxy would.
type generator struct {
	client *http.Client
	// shopURLs and statusURLs have one entry for each gateway.
	shopURLs, statusURLs []string
	retryCount           int
	stepStart            time.Time
}

// sendOrder repeats a refused order retryCount times, and one with an unknown outcome until it has an answer.
func (g *generator) sendOrder(ctx context.Context, o *order) {
	sendTime := g.stepStart.Add(o.sendAt)
	ctx, cancel := context.WithDeadline(ctx, sendTime.Add(answerTimeout))
	defer cancel()
	urls := g.shopURLs
	if o.phase == phaseBystander {
		urls = g.statusURLs
	}
	body, _ := json.Marshal(o) // the type has no field that can fail
	o.sendLag = time.Since(sendTime)
	for {
		header, err := g.postOrder(ctx, urls[o.Seat%len(urls)]+"/orders", o, body)
		if o.tryCount, o.latency = o.tryCount+1, time.Since(sendTime); err != nil {
			o.statusCode, o.body = 0, []byte(err.Error())
		}
		if o.tryCount == 1 {
			o.decision = o.latency
			if !o.isRefused() && !o.isUnknown() {
				acceptMs, _ := strconv.ParseFloat(header.Get(api.HeaderAcceptLatencyMs), 64) // the floor has no such header
				o.decision = o.sendLag + time.Duration(acceptMs*float64(time.Millisecond))
			}
		}
		switch o.wasUnknown = o.wasUnknown || o.isUnknown(); {
		case o.isUnknown():
			if !probe.Sleep(ctx, unknownRetryDelay) {
				return
			}
		case !o.isRefused() || o.tryCount > g.retryCount:
			return
		}
	}
}

func (g *generator) postOrder(ctx context.Context, url string, o *order, body []byte) (http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(api.HeaderIdempotencyKey, o.ID)
	response, err := g.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	o.statusCode = response.StatusCode
	o.body, err = io.ReadAll(response.Body)
	return response.Header, err
}
