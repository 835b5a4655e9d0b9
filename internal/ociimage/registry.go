package ociimage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"slices"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/burst-runtime/burst/api"
)

// Allowlist has the patterns of path.Match for the HOST or HOST:PORT of every URL that a pull may request.
type Allowlist []string

// Validate fails for a malformed pattern.
func (l Allowlist) Validate() error {
	for _, pattern := range l {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "" || path.Base(pattern) != pattern {
			return fmt.Errorf("registry %q must be HOST or HOST:PORT, in which * matches any text", pattern)
		}
	}
	return nil
}

// RoundTrip also checks the token servers and the redirects that a registry names.
func (l Allowlist) RoundTrip(request *http.Request) (*http.Response, error) {
	err := l.checkHost(request.URL.Host)
	if err == nil && request.URL.Scheme != "https" {
		err = checkPrivateHost(request.Context(), request.URL.Hostname())
	}
	if err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	response, err := pullTransport.RoundTrip(request)
	if err == nil && isManifestRequest(request) {
		response.Body = manifestBody{http.MaxBytesReader(nil, response.Body, maxManifestBytes)}
	}
	return response, err
}

// checkPrivateHost refuses a host to which a request without TLS would leave the private network. The dialed address would not
// show that, because it may be a proxy's.
func checkPrivateHost(ctx context.Context, host string) error {
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, address := range addresses {
		if address = address.Unmap(); !address.IsLoopback() && !address.IsPrivate() {
			return refusalError(fmt.Sprintf("the pull would request %.300q without TLS, but its address %s is neither loopback nor private; the registry must use HTTPS there", host, address))
		}
	}
	return err
}

// maxManifestBytes suffices for thousands of layers or platforms. The library would decode 100 MiB.
const maxManifestBytes = 1 << 20

// isManifestRequest reports whether request, or the one that was redirected to it, is for a manifest or an index.
func isManifestRequest(request *http.Request) bool {
	for request.Response != nil {
		request = request.Response.Request
	}
	return path.Base(path.Dir(request.URL.Path)) == "manifests"
}

// manifestBody turns the error of an http.MaxBytesReader into a refusal.
type manifestBody struct{ io.ReadCloser }

func (b manifestBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		err = refusalError(fmt.Sprintf("its manifest or index exceeds %d MiB", maxManifestBytes>>20))
	}
	return byteCount, err
}

func (l Allowlist) checkHost(host string) error {
	if slices.ContainsFunc(l, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, host) // A malformed pattern matches nothing.
		return isMatch || pattern == host
	}) {
		return nil
	}
	return refusalError(fmt.Sprintf("the cluster may not pull from %.300q; an operator allows it with --allow-registry on the gateways", host))
}

// refusalError ends a pull that another try cannot complete.
type refusalError string

func (e refusalError) Error() string { return string(e) }

// Pull resolves reference in its registry. The image reads its layers from there until ctx ends.
func Pull(ctx context.Context, reference string, credentials api.RegistryCredentials, allowed Allowlist) (*Image, error) {
	image, err := pull(ctx, reference, credentials, allowed)
	if err != nil {
		return nil, classifyError(reference, err)
	}
	return image, nil
}

func pull(ctx context.Context, reference string, credentials api.RegistryCredentials, allowed Allowlist) (*Image, error) {
	parsed, err := name.ParseReference(reference)
	if err != nil {
		return nil, err
	}
	if err := allowed.checkHost(parsed.Context().RegistryStr()); err != nil {
		return nil, err
	}
	authenticator := authn.Anonymous
	if credentials != (api.RegistryCredentials{}) {
		authenticator = authn.FromConfig(authn.AuthConfig{
			Username: credentials.Username, Password: credentials.Password, IdentityToken: credentials.IdentityToken, RegistryToken: credentials.RegistryToken,
		})
	}
	descriptor, err := remote.Get(parsed, remote.WithContext(ctx), remote.WithAuth(authenticator), remote.WithTransport(allowed))
	if err != nil {
		return nil, err
	}
	image, err := resolveDescriptor(descriptor)
	if err != nil {
		return nil, err
	}
	return newImage(parsed.Context().Name(), image)
}

func resolveDescriptor(descriptor *remote.Descriptor) (v1.Image, error) {
	if !descriptor.MediaType.IsIndex() {
		return descriptor.Image()
	}
	index, err := descriptor.ImageIndex()
	if err != nil {
		return nil, err
	}
	return selectImage(index)
}

// FindCredentials returns what `docker login` has saved for the registry of reference, if anything.
func FindCredentials(ctx context.Context, reference string) (credentials api.RegistryCredentials, err error) {
	parsed, err := name.ParseReference(reference)
	if err != nil {
		return credentials, fmt.Errorf("image %q is neither an OCI layout nor a name in a registry: %w", reference, err)
	}
	authenticator, err := authn.Resolve(ctx, authn.DefaultKeychain, parsed.Context())
	var config *authn.AuthConfig
	if err == nil {
		config, err = authn.Authorization(ctx, authenticator)
	}
	if err != nil {
		return credentials, fmt.Errorf("read the credentials for %s: %w", parsed.Context().RegistryStr(), err)
	}
	return api.RegistryCredentials{Username: config.Username, Password: config.Password, IdentityToken: config.IdentityToken, RegistryToken: config.RegistryToken}, nil
}
