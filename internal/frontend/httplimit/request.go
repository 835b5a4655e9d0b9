package httplimit

import (
	"container/list"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// requestBytes covers a handler's stack, its first buffer, its context and its call to a store. fieldBytes covers the
	// structures that hold one header field.
	requestBytes = 32 << 10
	fieldBytes   = 100
	// reserveTimeout bounds the wait of Reserve.
	reserveTimeout, reservePollInterval = 10 * time.Second, 10 * time.Millisecond
)

// ErrNoMemory means that a request may succeed once others have ended.
var ErrNoMemory = errors.New("this node holds as many such requests as its memory allows; send the request again")

// Class is what a request's headers prove about its sender.
type Class int

// The classes. Those for which hasToken is false are open to anybody.
const (
	ClassAnonymous Class = iota
	ClassToken
	// ClassAdministration has the requests with a token that are not about an invocation, so a function whose callers pile up can still be changed.
	ClassAdministration
	// ClassSigned has requests whose signature can be checked only with their body.
	ClassSigned
	// ClassMonitoring keeps a load balancer's health checks apart from the public.
	ClassMonitoring
	classCount
)

func (c Class) hasToken() bool { return c == ClassToken || c == ClassAdministration }

// Account is what a request is charged to.
type Account struct {
	Class Class
	Name  string
}

// Reservation is the memory of one request.
type Reservation struct {
	limiter *Limiter
	account Account
	conn    *Conn
	// start is the uptime at admission.
	start int64
	// byteCount is the charge. memoryBytes is the part that Admit and Reserve have counted for memory. The rest is a response in
	// transit, and the share of the connections that the request occupies.
	byteCount, memoryBytes int64
	// writer is nil until the handler runs.
	writer atomic.Pointer[trackedWriter]
	reads  transfer
	writes transfer
	// sender is set for ClassSigned, before the handler runs.
	sender senderID
	// upload is the element in Limiter.uploads, or nil.
	upload                     *list.Element
	isDisplaced, isReadAborted atomic.Bool
}

// GetFieldBytes returns the memory of a header field.
func GetFieldBytes(name, value string) int64 { return int64(fieldBytes + len(name) + len(value)) }

// Admit returns nil if a request on conn, which may be nil, does not fit. headerBytes is the sum of GetFieldBytes.
func (l *Limiter) Admit(account Account, conn *Conn, headerBytes int64) *Reservation {
	reservation := &Reservation{limiter: l, account: account, conn: conn, start: getUptime()}
	reservation.memoryBytes = requestBytes + headerBytes
	byteCount := reservation.memoryBytes
	if conn != nil && conn.requestCount.Load() == 0 {
		byteCount = max(byteCount, l.limits.RequestBytes/int64(l.limits.ConnectionCount))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !reservation.tryGrowLocked(byteCount) {
		if account.Class != ClassSigned || !l.hasRoomLocked(account, byteCount-l.limits.RequestBytes/overdraftDivisor) || !l.displaceUploadsLocked(account, byteCount) {
			return nil
		}
		reservation.addLocked(byteCount)
	}
	l.reservations[reservation] = struct{}{}
	conn.beginRequest(account.Class.hasToken())
	return reservation
}

func (l *Limiter) hasRoomLocked(account Account, byteCount int64) bool {
	return l.bytesByClass[account.Class]+l.bytesByAccount[account]+2*byteCount <= 2*(l.limits.RequestBytes-l.heldBytes)
}

func (e *Reservation) tryGrowLocked(byteCount int64) bool {
	l := e.limiter
	if !l.hasRoomLocked(e.account, byteCount) {
		l.hasRefused = true
		return false
	}
	e.addLocked(byteCount)
	return true
}

func (e *Reservation) addLocked(byteCount int64) {
	l := e.limiter
	e.byteCount += byteCount
	l.heldBytes += byteCount
	l.bytesByClass[e.account.Class] += byteCount
	if l.bytesByAccount[e.account] += byteCount; l.bytesByAccount[e.account] == 0 {
		delete(l.bytesByAccount, e.account)
	}
}

// Release must follow the handler's return, and precede the end of its response. A nil Reservation does nothing.
func (e *Reservation) Release() {
	if e == nil {
		return
	}
	e.limiter.mu.Lock()
	defer e.limiter.mu.Unlock()
	e.addLocked(-e.byteCount)
	delete(e.limiter.reservations, e)
	e.endUploadLocked()
	e.conn.endRequest()
}

type reservationKey struct{}

// Serve runs handler, and tracks the time for which it waits for the client.
func (e *Reservation) Serve(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	writer := &trackedWriter{ResponseWriter: w, transfer: &e.writes}
	e.writer.Store(writer)
	r = r.WithContext(context.WithValue(r.Context(), reservationKey{}, e))
	if e.account.Class == ClassSigned {
		e.sender = computeSenderID(r)
	}
	if r.Body != http.NoBody {
		r.Body = &trackedBody{ReadCloser: r.Body, reservation: e}
		if e.account.Class == ClassSigned {
			r.Body = &unverifiedBody{ReadCloser: r.Body, reservation: e, remainingBytes: r.ContentLength}
		}
	}
	handler.ServeHTTP(writer, r)
}

// Reserve waits until the request of ctx may load byteCount bytes, which it holds until its handler returns.
func Reserve(ctx context.Context, byteCount int64) error {
	e, isLimited := ctx.Value(reservationKey{}).(*Reservation)
	for deadline := time.Now().Add(reserveTimeout); isLimited; {
		e.limiter.mu.Lock()
		fits := e.tryGrowLocked(byteCount)
		if fits {
			e.memoryBytes += byteCount
		}
		e.limiter.mu.Unlock()
		if fits {
			break
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, reservePollInterval) {
			return ErrNoMemory
		}
	}
	return nil
}

// Charge adds memory that the request of ctx holds already, or with a negative byteCount returns it.
func Charge(ctx context.Context, byteCount int64) {
	if e, isLimited := ctx.Value(reservationKey{}).(*Reservation); isLimited {
		e.limiter.mu.Lock()
		defer e.limiter.mu.Unlock()
		e.addLocked(byteCount)
	}
}
