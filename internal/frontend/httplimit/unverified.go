package httplimit

import (
	"context"
	"io"
	"maps"
	"net/http"
	"time"
)

// overdraftDivisor bounds the displaced requests whose handlers have not returned yet, as a share of Limits.RequestBytes.
const overdraftDivisor = 16

// displacementBackoff is how long an account's requests displace only the newest uploads after one of its old uploads has proved its signature.
const displacementBackoff = time.Second

// The newest displaceableDivisor'th of the uploads can be displaced, or the newest backoffDisplaceableDivisor'th during a backoff.
// That share bounds both the time that a new request has for its body, and the goodput that an overload by valid uploads loses.
const displaceableDivisor, backoffDisplaceableDivisor = 2, 16

// unverifiedBody is the body of a ClassSigned request. From its first read to its last, the request is in Limiter.uploads.
type unverifiedBody struct {
	io.ReadCloser
	reservation *Reservation
	// remainingBytes is negative if the length is unknown.
	remainingBytes int64
	isStarted      bool
}

// Read returns ErrNoMemory once the request is displaced. A request that has read its whole body cannot be displaced.
func (b *unverifiedBody) Read(buffer []byte) (int, error) {
	e, l := b.reservation, b.reservation.limiter
	if e.isDisplaced.Load() {
		return 0, ErrNoMemory
	}
	if !b.isStarted {
		b.isStarted = true
		l.mu.Lock()
		e.upload = l.uploads.PushBack(e)
		l.mu.Unlock()
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	if b.remainingBytes -= int64(byteCount); err != nil || b.remainingBytes == 0 {
		l.mu.Lock()
		e.endUploadLocked()
		l.mu.Unlock()
	}
	if e.isDisplaced.Load() {
		return 0, ErrNoMemory
	}
	return byteCount, err
}

func (e *Reservation) endUploadLocked() {
	if e.upload != nil {
		e.limiter.uploads.Remove(e.upload)
		e.upload = nil
	}
}

// ConfirmSignature reports that the request of ctx has a valid signature. If it is older than most uploads of its account, it is
// a sample of what fills the account's share, and displacing those would only replace one valid upload by another.
func ConfirmSignature(ctx context.Context) {
	e, isLimited := ctx.Value(reservationKey{}).(*Reservation)
	if !isLimited || e.account.Class != ClassSigned {
		return
	}
	l := e.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	l.knownSenders.Add(e.sender, struct{}{})
	if !l.hasRefused {
		return
	}
	if now := time.Now(); e.isOlderThanMostUploadsLocked() {
		maps.DeleteFunc(l.backoffEnds, func(_ Account, end time.Time) bool { return now.After(end) })
		l.backoffEnds[e.account] = now.Add(displacementBackoff)
	}
}

// RejectSignature reports that the request of ctx has failed its authorization. If it is older than most uploads of its account,
// it ends the backoff that ConfirmSignature began: the latest sample decides.
func RejectSignature(ctx context.Context) {
	e, isLimited := ctx.Value(reservationKey{}).(*Reservation)
	if !isLimited {
		return
	}
	l := e.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().Before(l.backoffEnds[e.account]) && e.isOlderThanMostUploadsLocked() {
		delete(l.backoffEnds, e.account)
	}
}

func (e *Reservation) isOlderThanMostUploadsLocked() bool {
	var uploadCount, youngerCount int
	for element := e.limiter.uploads.Front(); element != nil; element = element.Next() {
		if other := element.Value.(*Reservation); other.account == e.account {
			if uploadCount++; other.start > e.start {
				youngerCount++
			}
		}
	}
	return 2*youngerCount > uploadCount
}

// displaceUploadsLocked aborts unverified uploads that hold byteCount bytes, and reports whether there were such. They stay charged
// until their handlers return.
//
// It skips the older uploads, so that those finish under any overload.
// The others go oldest first, which gives each new request the most time to prove its signature.
func (l *Limiter) displaceUploadsLocked(account Account, byteCount int64) bool {
	divisor := int64(displaceableDivisor)
	if time.Now().Before(l.backoffEnds[account]) {
		divisor = backoffDisplaceableDivisor
	}
	candidates := l.listDisplaceableUploadsLocked(account)
	var candidateBytes int64
	for _, e := range candidates {
		candidateBytes += e.byteCount
	}
	var skippedBytes, displacedBytes int64
	for len(candidates) > 0 && candidateBytes-skippedBytes > candidateBytes/divisor {
		candidates, skippedBytes = candidates[1:], skippedBytes+candidates[0].byteCount
	}
	if candidateBytes-skippedBytes < byteCount {
		return false
	}
	for ; displacedBytes < byteCount; candidates = candidates[1:] {
		e := candidates[0]
		displacedBytes += e.byteCount
		e.endUploadLocked()
		e.isDisplaced.Store(true)
		_ = http.NewResponseController(e.writer.Load()).SetReadDeadline(time.Unix(1, 0)) // fails only on a closed connection
	}
	return true
}
