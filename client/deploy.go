package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"time"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// deployAttemptCount bounds how often a deploy starts over because a node failed under it.
	deployAttemptCount = 3
	// fullQueueDelay is the mean wait after a gateway has refused a deploy because its queue is full.
	fullQueueDelay = 5 * time.Second
	reconnectDelay = 250 * time.Millisecond
)

// Deployment is a function to deploy.
type Deployment struct {
	Function string
	// Path is a directory or a zip file.
	Path string
	// Interpreter is the python or node executable to include. The default is the one on PATH.
	Interpreter string
	api.DeploySpec
	// Progress, if set, receives a copy of the uploaded bytes.
	Progress io.Writer
}

// Deploy uploads a package, with this machine's interpreter if the runtime has one, and returns when
// new invocations start only on the new version. It waits while the gateways' deploy queues are full.
// It fails with status 409 if a deploy, rollback or deletion that began later has taken effect first.
func (c *Client) Deploy(ctx context.Context, deployment Deployment) (version api.Version, err error) {
	if err := errors.Join(api.ValidateFunctionName(deployment.Function), deployment.Normalize()); err != nil {
		return version, err
	}
	uploadID := uuid.NewString() // A file may change between two tries.
	return c.retryDeploy(ctx, func(tries *change, endpoint string) (api.Version, error) {
		return c.deployOnce(ctx, tries, endpoint, uploadID, deployment)
	})
}

// retryDeploy calls try with successive endpoints, as one change.
func (c *Client) retryDeploy(ctx context.Context, try func(tries *change, endpoint string) (api.Version, error)) (version api.Version, err error) {
	nextEndpoint, tries := c.newRotation(), &change{issuer: c, sender: c.withOwnConnection()}
	maxFailureCount, failureCount, lastReachedAt := max(deployAttemptCount, len(c.endpoints)), 0, time.Now()
	for unreachedCount := 0; ; {
		version, err = try(tries, nextEndpoint())
		switch problem, isProblem := errors.AsType[*api.Problem](err); {
		case isProblem && problem.Status == http.StatusTooManyRequests:
			clock.Sleep(ctx, fullQueueDelay/2+rand.N(fullQueueDelay))
			unreachedCount, lastReachedAt = 0, time.Now()
		case !isTemporaryError(err):
			return version, err
		case isConnectError(err) || tries.id == 0: // No build has started, so the try does not count.
			if unreachedCount++; unreachedCount >= len(c.endpoints) {
				if time.Since(lastReachedAt) > networkRetryWindow {
					return version, err
				}
				clock.Sleep(ctx, reconnectDelay)
			}
		default:
			if failureCount++; failureCount == maxFailureCount {
				return version, err
			}
			unreachedCount, lastReachedAt = 0, time.Now()
		}
		if ctx.Err() != nil {
			return version, err
		}
	}
}

func (c *Client) deployOnce(ctx context.Context, tries *change, endpoint, uploadID string, deployment Deployment) (version api.Version, err error) {
	body, bodyWriter := io.Pipe()
	parts := multipart.NewWriter(bodyWriter)
	writeResult := make(chan error, 1)
	go func() {
		err := c.writeDeployParts(ctx, parts, deployment)
		bodyWriter.CloseWithError(err)
		writeResult <- err
	}()

	header := http.Header{"Content-Type": {parts.FormDataContentType()}, api.HeaderUploadID: {uploadID}}
	response, err := tries.send(ctx, http.MethodPost, endpoint, formatFunctionPath(deployment.Function)+"/versions", header, body)
	if err == nil {
		err = decodeResponse(response, &version)
	}
	_ = body.Close()
	if writeErr := <-writeResult; writeErr != nil && !errors.Is(writeErr, io.ErrClosedPipe) {
		return version, writeErr // the package's fault explains the failed request
	}
	return version, err
}

func (c *Client) writeDeployParts(ctx context.Context, parts *multipart.Writer, deployment Deployment) error {
	part, err := parts.CreateFormField(api.PartSpec)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(part).Encode(deployment.DeploySpec); err != nil {
		return err
	}
	if part, err = parts.CreateFormFile(api.PartBundle, "bundle.tar.zst"); err != nil {
		return err
	}
	if deployment.Progress != nil {
		part = io.MultiWriter(part, deployment.Progress)
	}
	options := bundle.Options{
		Path: deployment.Path, Runtime: deployment.Runtime, Handler: deployment.Handler, Interpreter: deployment.Interpreter,
		Cache: &c.bundles,
	}
	if err := bundle.Write(ctx, part, options); err != nil {
		return err
	}
	return parts.Close()
}
