package httplimit

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

var validSender, floodSender = sender{"192.0.2.1:1000", "shop"}, sender{"192.0.2.2:1000", "shop"}

// proveSignature serves a request of s, on another connection than its uploads have.
func (s sender) proveSignature(limiter *Limiter) {
	reservation := limiter.Admit(Account{Class: ClassSigned, Name: "f"}, nil, 0)
	defer reservation.Release()
	s.address += "1"
	reservation.Serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { ConfirmSignature(r.Context()) }),
		httptest.NewRecorder(), s.newRequest(strings.NewReader("0")))
}

// uploadDuringFlood returns the error of an upload of validSender that outlasts many of flood, which are for its function or for many others.
func uploadDuringFlood(t *testing.T, limiter *Limiter, flood sender, functionCount int) error {
	sendFlood := func() {
		for index := range 400 {
			function := "f"
			if functionCount > 1 {
				function = fmt.Sprint(index % functionCount)
			}
			flood.startUpload(t, limiter, function, false)
		}
	}
	sendFlood()
	valid := validSender.startUpload(t, limiter, "f", false)
	require.NotNil(t, valid)
	sendFlood()
	return valid.finish()
}

func TestKnownSendersOverloadDisplacesNoUploadOfASmallerAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(uploadLimits)
		floodSender.proveSignature(limiter)
		var uploads []*upload
		for index := range 120 {
			uploads = append(uploads, validSender.startUpload(t, limiter, fmt.Sprint(index%8), false))
		}
		for range 200 {
			floodSender.startUpload(t, limiter, "f", false)
		}
		for _, kept := range uploads {
			require.NoError(t, kept.finish())
		}
	})
}

func TestFloodDisplacesNoUploadOfASenderThatHasProvedASignature(t *testing.T) {
	for name, flood := range map[string]sender{"another address": floodSender, "another key behind one proxy": {validSender.address, "other"}} {
		for _, functionCount := range []int{1, 400} {
			t.Run(fmt.Sprintf("%s, %d functions", name, functionCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					limiter := New(uploadLimits)
					validSender.proveSignature(limiter)
					require.NoError(t, uploadDuringFlood(t, limiter, flood, functionCount))
				})
			})
		}
	}
}

func TestNewSenderFindsRoomAmongTheUploadsOfAKnownOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(uploadLimits)
		floodSender.proveSignature(limiter)
		for range 400 {
			floodSender.startUpload(t, limiter, "f", false)
		}
		first := validSender.startUpload(t, limiter, "f", false)
		require.NotNil(t, first)
		for range 50 {
			floodSender.startUpload(t, limiter, "f", false)
		}
		require.NoError(t, first.finish())
	})
}

func TestFloodDisplacesNoFirstUploadOfASender(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) { err = uploadDuringFlood(t, New(uploadLimits), floodSender, 1) })
	knownfailure.Expect(t, "wrong signatures displace the slow upload of an unknown sender", func(t require.TestingT) { require.NoError(t, err) })
}

func TestFloodOverManyFunctionsDisplacesNoneOfSeveralUploadsOfAKnownSender(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		limiter := New(uploadLimits)
		validSender.proveSignature(limiter)
		sendFlood := func() {
			for index := range 400 {
				floodSender.startUpload(t, limiter, "f"+strings.Repeat("f", index), false)
			}
		}
		sendFlood()
		var uploads []*upload
		for range 5 {
			uploads = append(uploads, validSender.startUpload(t, limiter, "f", false))
		}
		require.NotContains(t, uploads, (*upload)(nil))
		sendFlood()
		for _, valid := range uploads {
			err = errors.Join(err, valid.finish())
		}
	})
	knownfailure.Expect(t, "wrong signatures for many functions displace the slow uploads of a known sender", func(t require.TestingT) { require.NoError(t, err) })
}
