package httplimit

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// startUploads starts count uploads for function f, a millisecond apart.
func startUploads(t *testing.T, limiter *Limiter, count int) {
	for range count {
		time.Sleep(time.Millisecond)
		startUpload(t, limiter, "f", false)
	}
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
				ConfirmSignature(context.WithValue(t.Context(), leaseKey{}, valid))
				require.Equal(t, test.isSuspended, startUpload(t, limiter, "f", false) == nil)
				time.Sleep(displacementBackoff)
				require.NotNil(t, startUpload(t, limiter, "f", false))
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
				ConfirmSignature(context.WithValue(t.Context(), leaseKey{}, valid))
				require.Nil(t, startUpload(t, limiter, "f", false))
				RejectSignature(context.WithValue(t.Context(), leaseKey{}, wrong))
				require.Equal(t, test.isResumed, startUpload(t, limiter, "f", false) != nil)
			})
		})
	}
}

// Until one of the later uploads has failed its signature, they look like an overload by valid ones.
func TestSignedRequestFindsRoomInAFloodAfterASlowValidUpload(t *testing.T) {
	var isAdmitted bool
	synctest.Test(t, func(t *testing.T) {
		limiter := New(uploadLimits)
		valid := limiter.Admit(Account{Class: ClassSigned, Name: "f"}, nil, 0)
		startUploads(t, limiter, 200)
		require.NotNil(t, startUpload(t, limiter, "f", false))
		ConfirmSignature(context.WithValue(t.Context(), leaseKey{}, valid))
		isAdmitted = startUpload(t, limiter, "f", false) != nil
	})
	knownfailure.Expect(t, "unverified uploads refuse a signed request after a slow valid upload", func(t require.TestingT) { require.True(t, isAdmitted) })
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
