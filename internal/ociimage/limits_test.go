package ociimage_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/ociimage"
	images "github.com/burst-runtime/burst/internal/ociimage/ociimagetest"
)

// The test is not parallel, because it counts the allocations of the process.
func TestLargeMetadataIsRefusedBeforeItIsDecoded(t *testing.T) {
	registry := images.StartRegistry(t)
	text := map[string]string{"text": strings.Repeat("x", 2<<20)}
	withConfig := func(historyCount int) v1.Image {
		image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: "amd64", History: make([]v1.History, historyCount)})
		require.NoError(t, err)
		return image
	}
	largeManifest := mutate.Annotations(withConfig(0), text).(v1.Image)
	redirector := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/manifests/") {
			http.Redirect(w, r, "/moved", http.StatusTemporaryRedirect)
		} else if r.URL.Path == "/moved" {
			_, _ = io.WriteString(w, text["text"])
		}
	}))
	defer redirector.Close()
	for _, c := range []struct{ reference, expected string }{
		{registry.Push(t, "config:1", withConfig(200_000)), "its configuration has"},
		{registry.Push(t, "manifest:1", largeManifest), "manifest or index exceeds"},
		{redirector.Listener.Addr().String() + "/moved:1", "manifest or index exceeds"},
		{registry.Push(t, "child:1", mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: largeManifest})), "manifest or index exceeds"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ociimage.Pull(t.Context(), c.reference, credentials, ociimage.Allowlist{"127.0.0.1:*"})
		runtime.ReadMemStats(&after)
		requireInvalid(t, err, c.expected)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(20<<20), c.reference)
	}
	_, err := ociimage.Pull(t.Context(), registry.Push(t, "history:1", withConfig(50_000)), credentials, ociimage.Allowlist{registry.Host})
	require.NoError(t, err)
}

func TestPlainHTTPIsOnlyForPrivateAddresses(t *testing.T) {
	t.Parallel()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel() // No request is sent.
	for url, expected := range map[string]string{
		"http://192.0.2.1/token": "without TLS", "http://[2001:db8::1]:5000/v2/": "without TLS", "http://169.254.0.1/": "without TLS",
		"https://192.0.2.1/token": "canceled", "http://10.0.0.1/": "canceled", "http://[::1]:5000/": "canceled",
	} {
		request, err := http.NewRequestWithContext(cancelled, http.MethodGet, url, nil)
		require.NoError(t, err)
		_, err = ociimage.Allowlist{"*"}.RoundTrip(request) //nolint:bodyclose // there is no response
		assert.ErrorContains(t, err, expected, url)
	}
}

func TestPrivateAddressFromARegistryIsRefusedWithTheRemedy(t *testing.T) {
	t.Parallel()
	registry := images.StartRegistry(t)
	registry.Push(t, "shop:1", images.NewImage(t, v1.Config{}))
	for _, handler := range []http.HandlerFunc{
		func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v2/" {
				http.Redirect(w, r, "http://"+registry.Host+r.URL.Path, http.StatusTemporaryRedirect)
			}
		},
		func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("WWW-Authenticate", `Bearer realm="http://`+registry.Host+`/token"`)
			w.WriteHeader(http.StatusUnauthorized)
		},
	} {
		front := httptest.NewServer(handler)
		_, err := ociimage.Pull(t.Context(), strings.Replace(front.Listener.Addr().String(), "127.0.0.1", "localhost", 1)+"/shop:1", credentials, ociimage.Allowlist{"*"})
		front.Close()
		requireInvalid(t, err, "give that server a host name")
	}
}
