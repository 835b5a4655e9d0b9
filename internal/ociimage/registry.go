package ociimage

import (
	"context"
	"fmt"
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
	if err := l.checkHost(request.URL.Host); err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	return pullTransport.RoundTrip(request)
}

func (l Allowlist) checkHost(host string) error {
	if slices.ContainsFunc(l, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, host) // A malformed pattern matches nothing.
		return isMatch || pattern == host
	}) {
		return nil
	}
	return &refusedHostError{host}
}

type refusedHostError struct{ host string }

func (e *refusedHostError) Error() string {
	return fmt.Sprintf("the cluster may not pull from %.300q; an operator allows it with --allow-registry on the gateways", e.host)
}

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
