package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxPromptBodyBytes fit the receive window of a socket that nobody reads.
	maxPromptBodyBytes = 16 << 10
	// maxClockTick is the resolution of the kernel's times at 100 Hz.
	maxClockTick = 10 * time.Millisecond
)

// refusalCodes has the statuses that end a change. After any other, a repeat of the request may take effect.
var refusalCodes = map[int]codes.Code{
	http.StatusBadRequest:            codes.InvalidArgument,
	http.StatusNotFound:              codes.NotFound,
	http.StatusConflict:              codes.FailedPrecondition,
	http.StatusPreconditionFailed:    codes.OutOfRange,
	http.StatusRequestEntityTooLarge: codes.InvalidArgument,
}

func getRefusalCode(err error) (code codes.Code, isRefusal bool) {
	if err != nil {
		code, isRefusal = refusalCodes[problem.From(err).Status]
	}
	return code, isRefusal
}

func (g *Gateway) beginChange(_ http.ResponseWriter, r *http.Request) (any, error) {
	begun, err := g.resolveChange(r, &wire.Change{})
	return api.Change{ID: begun.GetId()}, err
}

// withChangeID makes next an administrative change: all its calls to the stores carry the request's change
// ID, and a refusal is saved before it is sent. A request without an ID gets one before its body is read.
func (g *Gateway) withChangeID(next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		var id uint64
		arrival, wasPaused := g.estimateArrival(r)
		if text := r.Header.Get(api.HeaderChangeID); text != "" {
			if id, err = strconv.ParseUint(text, 10, 64); err != nil || id == 0 {
				return problem.New(http.StatusBadRequest, "%s is %.40q, expected a positive ID from POST /v1/changes", api.HeaderChangeID, text)
			}
		} else if !g.Lease.State().Valid {
			// The request may have waited in a socket while the process was paused, and a new ID would order
			// it after the changes made meanwhile.
			return errors.New("this gateway holds no lease; send the request again")
		}
		var begun *wire.Change
		source, err := g.spools.readAheadDuring(w, r, func() (err error) {
			begun, err = g.resolveChange(r, &wire.Change{Id: id})
			if err == nil && id == 0 && (wasPaused || time.Since(arrival) > maxUnnoticedDelay) {
				// The client may have given up and made another change, whose ID is lower. Only this case compares clocks.
				begun, err = g.resolveChange(r, &wire.Change{ArrivalUnixNs: g.Clock.Now().Add(-time.Since(arrival)).UnixNano()})
			}
			return err
		})
		if err != nil {
			return err
		}
		defer source.Close()
		w.Header().Set(api.HeaderChangeID, strconv.FormatUint(begun.Id, 10))
		r = r.WithContext(change.WithID(r.Context(), begun.Id)) // a copy, since the server inspects the original's body
		body := &uploadBody{ReadCloser: source, controller: http.NewResponseController(w), timeout: uploadIdleTimeout}
		r.Body = body
		switch err = next(w, r); {
		case err != nil && body.isBroken.Load():
			return problem.New(http.StatusRequestTimeout, "the request's body did not arrive whole; send the request again: %s", problem.From(err).Detail)
		case err != nil && !begun.IsApplied:
			return g.saveRefusal(r.Context(), err)
		}
		return err
	}
}

// estimateArrival returns the earliest time at which r may have reached the machine, and whether it may have waited through a pause.
func (g *Gateway) estimateArrival(r *http.Request) (arrival time.Time, wasPaused bool) {
	now := time.Now()
	arrival = g.pauses.getEarliestArrival(now)
	if r.ProtoMajor == 1 && r.ContentLength >= 0 && r.ContentLength <= maxPromptBodyBytes {
		// Nothing else is on this connection, so the kernel knows when the request arrived.
		if age, isKnown := httplimit.GetReceiveAge(r.Context()); isKnown {
			return now.Add(-age - maxClockTick), now.Add(-age).Before(g.pauses.getPauseEnd())
		}
	}
	return arrival, arrival.Before(now)
}

// saveRefusal returns cause once no other try of the change can contradict it.
func (g *Gateway) saveRefusal(ctx context.Context, cause error) error {
	code, isRefusal := getRefusalCode(cause)
	if !isRefusal {
		return cause
	}
	ended, err := g.catalog.RefuseChange(ctx, &wire.Refusal{Code: uint32(code)})
	switch {
	case err != nil:
		return err
	case ended.IsApplied:
		return fmt.Errorf("another try of change %d has taken effect; send the request again for its answer", ended.Id)
	}
	return cause
}

// resolveChange checks that the ID in request was issued to the token of r, or has a new one issued if it is zero.
func (g *Gateway) resolveChange(r *http.Request, request *wire.Change) (*wire.Change, error) {
	grant, err := g.Tokens.GetBearerGrant(r)
	if caller, isSigned := r.Context().Value(signedCallerKey{}).(signedCaller); isSigned {
		grant, err, request.RequestKey = caller.grant, nil, caller.getKey(1)
	}
	// The token may have been revoked since its route checked it, and would then have the administrator's ID.
	if err = cmp.Or(err, grant.Check(auth.Deploy, "")); err != nil {
		return nil, err
	}
	request.TokenId, request.RequestedUnixNs = grant.GetTokenID(), g.Clock.Now().UnixNano()
	return g.catalog.BeginChange(r.Context(), request)
}
