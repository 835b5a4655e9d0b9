package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/ociimage"
)

const (
	// deployAttemptCount bounds how often a deploy starts over because a node failed under it.
	deployAttemptCount = 3
	// fullQueueDelay is the mean wait after a gateway has refused a deploy because its queue is full.
	fullQueueDelay = 5 * time.Second
	reconnectDelay = 250 * time.Millisecond
)

// canBundleMachine reports whether hosts can run this machine's programs.
const canBundleMachine = runtime.GOOS == "linux" && runtime.GOARCH == "amd64"

// Deployment is a function to deploy.
type Deployment struct {
	Function string
	// Path is a directory or a zip file. It is empty for an image, which may also be the path of an OCI layout or of an archive of `docker save`.
	Path string
	// Layers are directories or zip files, which are merged into /opt in their order.
	Layers []string
	// Interpreter is an executable of this machine, to upload in place of the cluster's runtime.
	Interpreter string
	api.DeploySpec
	// Progress, if set, receives a copy of the uploaded bytes.
	Progress io.Writer
}

// Validate normalizes the spec, and checks all that needs neither the files nor the cluster.
func (d *Deployment) Validate() error {
	switch {
	case d.Image == "" && d.Path == "":
		return errors.New("PATH is missing; name a directory or a zip file, or use --image")
	case d.Image != "" && (d.Path != "" || d.Interpreter != "" || len(d.Layers) > 0):
		return errors.New("an image is the whole function, so it takes no PATH, --layer or --interpreter; to add a package to an image, make that a runtime")
	}
	return errors.Join(api.ValidateFunctionName(d.Function), d.Normalize())
}

// Deploy uploads a package or names an image, and returns when new invocations start only on the new
// version. It waits while the gateways' deploy queues are full.
// It fails with status 409 if a deploy, rollback or deletion that began later has taken effect first.
func (c *Client) Deploy(ctx context.Context, deployment Deployment) (version api.Version, err error) {
	if err := deployment.Validate(); err != nil {
		return version, err
	}
	ctx, closeFiles := context.WithCancel(ctx)
	defer closeFiles()
	request := upload{method: http.MethodPost, path: formatFunctionPath(deployment.Function) + "/versions", spec: &deployment.DeploySpec, progress: deployment.Progress}
	if deployment.Image != "" {
		if err := request.addImage(ctx, &deployment.Image, &deployment.Credentials, (*ociimage.Image).AddTo); err != nil {
			return version, err
		}
	}
	err = c.sendUpload(ctx, &version, func(endpoint string) (upload, error) {
		stored, isStored, err := c.findRuntime(ctx, endpoint, deployment.Runtime)
		if err != nil || deployment.Image != "" {
			return request, err
		}
		return c.addPackage(ctx, request, deployment, stored, isStored)
	})
	return version, err
}

// addPackage sends the package alone, unless the deployment names an interpreter. This machine's interpreter stands in for a runtime
// that the cluster lacks, or that consists of a machine's files and lacks something that the package needs.
func (c *Client) addPackage(ctx context.Context, request upload, deployment Deployment, stored api.Runtime, isStored bool) (upload, error) {
	language := api.GetRuntimeLanguage(deployment.Runtime)
	options := bundle.Options{
		Path: deployment.Path, Layers: deployment.Layers, Runtime: language, Handler: deployment.Handler, IsServer: deployment.Port != 0,
		Interpreter: deployment.Interpreter, Cache: &c.bundles,
	}
	hasMachineRuntime := func() bool {
		if !canBundleMachine || deployment.Runtime == language {
			return canBundleMachine
		}
		machine, err := bundle.OpenRuntime(ctx, options)
		return err == nil && machine.VersionedName == deployment.Runtime
	}
	usesMachine := deployment.Interpreter != "" || !isStored && hasMachineRuntime()
	if !usesMachine {
		files, err := bundle.OpenPackage(ctx, options)
		if err == nil && isStored && stored.Image == "" {
			usesMachine, err = files.NeedsMachineFiles()
		}
		if err != nil {
			return request, err
		}
		usesMachine = usesMachine && hasMachineRuntime()
		request.part, request.write = api.PartPackage, func(ctx context.Context, w io.Writer) error { return bundle.WriteSource(ctx, w, files.AddTo) }
	}
	if usesMachine {
		request.part, request.write = api.PartBundle, func(ctx context.Context, w io.Writer) error { return bundle.Write(ctx, w, options) }
	}
	return request, nil
}

// retryDeploy calls try with successive endpoints, as one change.
func (c *Client) retryDeploy(ctx context.Context, try func(tries *change, endpoint string) error) error {
	nextEndpoint, tries := c.newRotation(), &change{issuer: c, sender: c.withOwnConnection()}
	maxFailureCount, failureCount, lastReachedAt := max(deployAttemptCount, len(c.endpoints)), 0, time.Now()
	for unreachedCount := 0; ; {
		err := try(tries, nextEndpoint())
		switch problem, isProblem := errors.AsType[*api.Problem](err); {
		case isProblem && problem.Status == http.StatusTooManyRequests:
			clock.Sleep(ctx, fullQueueDelay/2+rand.N(fullQueueDelay))
			unreachedCount, lastReachedAt = 0, time.Now()
		case err == nil, isProblem && !isTemporaryError(err):
			return err
		case !isTemporaryError(err): // An earlier try may have been sent, or ctx has interrupted this one.
			if failureCount == 0 && ctx.Err() == nil {
				return err
			}
			return tries.describeUnanswered(err)
		case isConnectError(err) || tries.id == 0: // No build has started, so the try does not count.
			if unreachedCount++; unreachedCount >= len(c.endpoints) {
				if time.Since(lastReachedAt) > networkRetryWindow {
					return tries.describeUnanswered(err)
				}
				clock.Sleep(ctx, reconnectDelay)
			}
		default:
			if failureCount++; failureCount == maxFailureCount {
				return tries.describeUnanswered(err)
			}
			unreachedCount, lastReachedAt = 0, time.Now()
		}
		if ctx.Err() != nil {
			return tries.describeUnanswered(err)
		}
	}
}
