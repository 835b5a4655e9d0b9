package httplimit

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startUploads starts count uploads for function f, a millisecond apart.
func startUploads(t *testing.T, limiter *Limiter, count int) {
	for range count {
		time.Sleep(time.Millisecond)
		startUpload(t, limiter, "f", false)
	}
}

// isDisplacementSuspended starts an upload for function f, and reports whether all but the newest sixteenth of the uploads stay.
func isDisplacementSuspended(t *testing.T, limiter *Limiter) bool {
	var reservations []*Reservation
	for element := limiter.uploads.Front(); element != nil; element = element.Next() {
		reservations = append(reservations, element.Value.(*Reservation))
	}
	require.NotNil(t, startUpload(t, limiter, "f", false))
	return !slices.ContainsFunc(reservations[:len(reservations)*15/16], func(reservation *Reservation) bool { return reservation.isDisplaced.Load() })
}

func TestOnlyAnOldUploadWithAValidSignatureSuspendsDisplacement(t *testing.T) {
	for name, test := range map[string]struct {
		function         string
		olderUploadCount int
		isSuspended      bool
	}{
		"oldest upload":    {"f", 0, true},
		"young upload":     {"f", 100, false},
		"another function": {"other", 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter := New(uploadLimits)
				startUploads(t, limiter, test.olderUploadCount)
				valid := limiter.Admit(Account{Class: ClassSigned, Name: test.function}, nil, 0)
				startUploads(t, limiter, 200)
				ConfirmSignature(context.WithValue(t.Context(), reservationKey{}, valid))
				require.Equal(t, test.isSuspended, isDisplacementSuspended(t, limiter))
				time.Sleep(displacementBackoff)
				require.False(t, isDisplacementSuspended(t, limiter))
			})
		})
	}
}

func TestOnlyAnOldUploadWithAWrongSignatureResumesDisplacement(t *testing.T) {
	for name, test := range map[string]struct {
		function         string
		olderUploadCount int
		isResumed        bool
	}{
		"oldest upload":    {"f", 0, true},
		"young upload":     {"f", 100, false},
		"another function": {"other", 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter := New(uploadLimits)
				valid := limiter.Admit(Account{Class: ClassSigned, Name: "f"}, nil, 0)
				startUploads(t, limiter, test.olderUploadCount)
				wrong := limiter.Admit(Account{Class: ClassSigned, Name: test.function}, nil, 0)
				startUploads(t, limiter, 200)
				ConfirmSignature(context.WithValue(t.Context(), reservationKey{}, valid))
				require.True(t, isDisplacementSuspended(t, limiter))
				RejectSignature(context.WithValue(t.Context(), reservationKey{}, wrong))
				require.Equal(t, test.isResumed, !isDisplacementSuspended(t, limiter))
			})
		})
	}
}

// Until one of the later uploads has failed its signature, they look like an overload by valid ones.
func TestSignedRequestFindsRoomInAFloodAfterASlowValidUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(uploadLimits)
		valid := limiter.Admit(Account{Class: ClassSigned, Name: "f"}, nil, 0)
		startUploads(t, limiter, 200)
		require.NotNil(t, startUpload(t, limiter, "f", false))
		ConfirmSignature(context.WithValue(t.Context(), reservationKey{}, valid))
		signed := startUpload(t, limiter, "f", false)
		require.NotNil(t, signed)
		startUploads(t, limiter, 5)
		require.NoError(t, signed.finish())
	})
}

func TestOnlyAReadThatTheLimiterAbortsReportsNoMemory(t *testing.T) {
	for _, isAborted := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			limiter := New(uploadLimits) // It has no room for a stalled request.
			body, client := io.Pipe()
			u := &upload{client: client}
			go limiter.Admit(Account{Class: ClassToken}, nil, 0).Serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, u.err = io.ReadAll(r.Body)
			}), u, httptest.NewRequest(http.MethodPost, "/", body))
			time.Sleep(2 * stallTime)
			if isAborted {
				limiter.abortStalledRequests()
			} else {
				require.NoError(t, u.SetReadDeadline(time.Now()))
			}
			synctest.Wait()
			require.ErrorIs(t, u.err, os.ErrDeadlineExceeded)
			if isAborted {
				require.ErrorIs(t, u.err, ErrNoMemory)
			} else {
				require.NotErrorIs(t, u.err, ErrNoMemory)
			}
		})
	}
}
