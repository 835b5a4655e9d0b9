package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"mime/multipart"
	"net/http"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/ociimage"
)

// upload is a request that starts a build.
type upload struct {
	method, path string
	spec         any
	// part names what write writes. It is empty if the request has only the spec.
	part     string
	write    func(context.Context, io.Writer) error
	progress io.Writer
}

// addImage uploads an image of this machine, and replaces reference with its digest. The cluster pulls any other
// image, for which addImage fills in credentials unless they are set.
func (u *upload) addImage(ctx context.Context, reference *string, credentials *api.RegistryCredentials, addTo func(*ociimage.Image, bundle.Sink) error) (err error) {
	if !ociimage.IsLocal(*reference) {
		if *credentials == (api.RegistryCredentials{}) {
			*credentials, err = ociimage.FindCredentials(ctx, *reference)
		}
		return err
	}
	image, err := ociimage.OpenLocal(*reference)
	if err != nil {
		return err
	}
	*reference, u.part = image.Reference, api.PartBundle
	u.write = func(ctx context.Context, w io.Writer) error {
		return bundle.WriteSource(ctx, w, func(sink bundle.Sink) error { return addTo(image, sink) })
	}
	return nil
}

// sendUpload sends, as one change, the request that prepare returns for each endpoint that it tries.
func (c *Client) sendUpload(ctx context.Context, output any, prepare func(endpoint string) (upload, error)) error {
	uploadID := uuid.NewString() // A file may change between two tries.
	return c.retryDeploy(ctx, func(tries *change, endpoint string) error {
		request, err := prepare(endpoint)
		if err != nil {
			return err
		}
		return request.send(ctx, tries, endpoint, uploadID, output)
	})
}

func (u upload) send(ctx context.Context, tries *change, endpoint, uploadID string, output any) error {
	body, bodyWriter := io.Pipe()
	parts := multipart.NewWriter(bodyWriter)
	writeResult := make(chan error, 1)
	go func() {
		err := u.writeParts(ctx, parts)
		bodyWriter.CloseWithError(err)
		writeResult <- err
	}()

	header := http.Header{"Content-Type": {parts.FormDataContentType()}, api.HeaderUploadID: {uploadID}}
	response, err := tries.send(ctx, u.method, endpoint, u.path, header, body)
	if err == nil {
		err = decodeResponse(response, output)
	}
	_ = body.Close()
	if writeErr := <-writeResult; writeErr != nil && !errors.Is(writeErr, io.ErrClosedPipe) {
		return writeErr // the package's fault explains the failed request
	}
	return err
}

func (u upload) writeParts(ctx context.Context, parts *multipart.Writer) error {
	part, err := parts.CreateFormField(api.PartSpec)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(part).Encode(u.spec); err != nil {
		return err
	}
	if u.part == "" {
		return parts.Close()
	}
	if part, err = parts.CreateFormFile(u.part, u.part+".tar.zst"); err != nil {
		return err
	}
	if u.progress != nil {
		part = io.MultiWriter(part, u.progress)
	}
	if err := u.write(ctx, part); err != nil {
		return err
	}
	return parts.Close()
}
