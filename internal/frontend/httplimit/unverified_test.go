package httplimit

import (
	"crypto/rand"
	"fmt"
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

var uploadLimits = Limits{RequestBytes: 256 * requestBytes, ConnectionCount: 256}

// upload is a signed request whose body of one byte arrives when finish is called.
type upload struct {
	http.ResponseWriter
	client *io.PipeWriter
	// err is the result of reading the body.
	err error
}

func (u *upload) SetReadDeadline(time.Time) error {
	return u.client.CloseWithError(os.ErrDeadlineExceeded)
}

func (u *upload) finish() error {
	_, _ = u.client.Write([]byte{0}) // u.err has the result.
	synctest.Wait()
	return u.err
}

// startUpload returns nil if the request is refused. Its handler returns when the test ends, or, unless isResponseBlocked, when its read fails.
func startUpload(t *testing.T, limiter *Limiter, function string, isResponseBlocked bool) *upload {
	return sender{"192.0.2.1:1234", "burst"}.startUpload(t, limiter, function, isResponseBlocked)
}

type sender struct{ address, keyID string }

func (s sender) newRequest(body io.Reader) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "/", body)
	request.RemoteAddr, request.ContentLength = s.address, 1
	request.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/20270110/us-east-1/lambda/aws4_request, Signature=%s", s.keyID, rand.Text()))
	return request
}

func (s sender) startUpload(t *testing.T, limiter *Limiter, function string, isResponseBlocked bool) *upload {
	reservation := limiter.Admit(Account{Class: ClassSigned, Name: function}, nil, 0)
	if reservation == nil {
		return nil
	}
	body, client := io.Pipe()
	t.Cleanup(func() { _ = client.Close() })
	u, request := &upload{client: client}, s.newRequest(body)
	go func() {
		defer reservation.Release()
		reservation.Serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if _, u.err = r.Body.Read(make([]byte, 1)); u.err == nil || isResponseBlocked {
				<-t.Context().Done()
			}
		}), u, request)
	}()
	synctest.Wait()
	return u
}

func TestUnverifiedRequestsLeaveRoomForASignedOneOfTheirFunction(t *testing.T) {
	for name, getFunction := range map[string]func(int) string{
		"one function":   func(int) string { return "f" },
		"many functions": func(index int) string { return fmt.Sprint(index) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter := New(uploadLimits)
				for index := range 1000 {
					startUpload(t, limiter, getFunction(index), false)
				}
				signed := startUpload(t, limiter, "f", false)
				require.NotNil(t, signed)
				for index := range 50 {
					startUpload(t, limiter, getFunction(1000+index), false)
				}
				require.NoError(t, signed.finish())
				require.LessOrEqual(t, limiter.heldBytes, uploadLimits.RequestBytes*2/3+requestBytes)
			})
		})
	}
}

func TestOverloadDisplacesNoOldUploadNoWholeRequestAndNoSmallerAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(uploadLimits)
		var uploads []*upload
		for range 100 {
			uploads = append(uploads, startUpload(t, limiter, "f", false))
		}
		other, whole := startUpload(t, limiter, "other", false), startUpload(t, limiter, "f", false)
		require.NoError(t, whole.finish())
		whole.client = nil // A read deadline would panic.
		for range 1000 {
			startUpload(t, limiter, "f", false)
		}
		require.ErrorIs(t, uploads[99].err, ErrNoMemory)
		for _, kept := range slices.Concat(uploads[:60], []*upload{other}) {
			require.NoError(t, kept.finish())
		}
	})
}

func TestDisplacedRequestsStayChargedUntilTheirHandlersReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, admittedCount := New(uploadLimits), int64(0)
		for range 1000 {
			if startUpload(t, limiter, "f", true) != nil {
				admittedCount++
			}
		}
		require.LessOrEqual(t, admittedCount*requestBytes, uploadLimits.RequestBytes/2+uploadLimits.RequestBytes/overdraftDivisor)
	})
}
