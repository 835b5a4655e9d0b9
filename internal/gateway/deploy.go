package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"hash"
	"io"
	"mime/multipart"
	"net/http"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/scheduler/placement"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// preseedTimeout bounds the wait for hosts. A version that is not preseeded only starts slower.
const preseedTimeout = placement.PreseedTimeout + time.Second

func (g *Gateway) deploy(w http.ResponseWriter, r *http.Request) (any, error) {
	lease := &specLease{budget: g.specs, account: g.getDeployAccount(r)}
	defer lease.release()
	leaveQueue, err := g.deploys.admit(lease.account, w.Header())
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	// The first read sends 100 Continue, so an early response must discard the body as for any other client.
	r.Header.Del("Expect")
	spec, source, err := readDeployRequest(w.Header(), r, lease)
	if err != nil {
		return nil, err
	}
	uploadID := r.Header.Get(api.HeaderUploadID)
	hasher := newRequestHasher([]any{spec, uploadID})
	bundle, err := g.spools.create(w.Header(), func(file io.Writer) error {
		if uploadID == "" {
			file = io.MultiWriter(file, hasher)
		}
		_, err := io.Copy(file, bundlePart{source})
		return err
	})
	if err != nil {
		return nil, err
	}
	defer bundle.close()
	problem.DiscardBody(w, r) // From the end of the body on, the server notices a client that has gone.
	return g.commitVersion(r, hasher.Sum(nil), func(ctx context.Context) (*wire.BuildResponse, *wire.Version, error) {
		endTurn, err := g.deploys.waitForTurn(ctx, r.PathValue("function"))
		if err != nil {
			return nil, nil, err
		}
		defer endTurn()
		built, err := g.build(ctx, encodeSpec(r.PathValue("function"), spec), bundle)
		return built, nil, err
	})
}

// newRequestHasher starts the hash that tells a repeat of a deploy or update from another request with its change ID.
func newRequestHasher(settings any) hash.Hash {
	hasher := sha256.New()
	_ = json.NewEncoder(hasher).Encode(settings) // They were decoded from JSON.
	return hasher
}

// prepareVersion returns a version to make current. If it also returns a base, that must still be current.
type prepareVersion func(context.Context) (_ *wire.BuildResponse, base *wire.Version, _ error)

func (g *Gateway) commitVersion(r *http.Request, requestHash []byte, prepare prepareVersion) (description api.Version, err error) {
	ctx := r.Context()
	intent, err := g.catalog.BeginDeploy(ctx, &wire.BeginDeployRequest{Function: r.PathValue("function"), RequestHash: requestHash})
	if err != nil {
		return description, err
	}
	if intent.DeployedVersion != nil {
		return describeDeploy(intent.DeployedVersion, &wire.BuildResponse{}), nil
	}
	// An open intent delays collection, and a committed one holds a copy of the version. One that cannot be deleted expires.
	defer func() { go g.catalog.AbortDeploy(context.WithoutCancel(ctx), intent) }() //nolint:errcheck // as above
	built, base, err := prepare(ctx)
	if err != nil {
		return description, err
	}
	version, err := g.catalog.CommitDeploy(ctx, &wire.CommitDeployRequest{
		IntentId: intent.Id, Version: built.Version, BaseGeneration: base.GetGeneration(), UploadStores: built.UploadStores,
	})
	if err != nil {
		return description, err
	}
	g.Logger.Info("deployed", "function", version.Function, "version", hex.EncodeToString(version.Manifest))
	return describeDeploy(version, built), nil
}

func describeDeploy(version *wire.Version, built *wire.BuildResponse) api.Version {
	description := describeVersion(version)
	description.NewBytes, description.Report = &built.NewBytes, describeBuildReport(built.GetReport())
	return description
}

func readDeployRequest(header http.Header, r *http.Request, lease *specLease) (spec api.DeploySpec, bundle io.Reader, _ error) {
	parts, err := r.MultipartReader()
	if err != nil {
		return spec, nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	specPart, err := readNextPart(parts, api.PartSpec)
	if err != nil {
		return spec, nil, err
	}
	if err := lease.readJSON(header, specPart, &spec, false); err != nil {
		return spec, nil, err
	}
	if err := spec.Normalize(); err != nil {
		return spec, nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	bundle, err = readNextPart(parts, api.PartBundle)
	return spec, bundle, err
}

// bundlePart reports a failed read as the client's fault.
type bundlePart struct{ io.Reader }

func (p bundlePart) Read(buffer []byte) (int, error) {
	byteCount, err := p.Reader.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Read returns the value itself
		err = problem.New(http.StatusBadRequest, "read part %q: %v", api.PartBundle, err)
	}
	return byteCount, err
}

func readNextPart(parts *multipart.Reader, expectedName string) (io.Reader, error) {
	part, err := parts.NextPart()
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "read part %q: %.300v", expectedName, err)
	}
	if part.FormName() != expectedName {
		return nil, problem.New(http.StatusBadRequest, "expected part %q, got %.80q", expectedName, part.FormName())
	}
	return part, nil
}

func (g *Gateway) preseed(ctx context.Context, version *wire.Version) {
	if version.GetConfig().GetNoPreseed() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, preseedTimeout)
	defer cancel()
	request := &wire.PreseedRequest{Version: version}
	var calls sync.WaitGroup
	for _, scheduler := range g.Members.View().Schedulers() {
		calls.Go(func() {
			if _, err := g.getSchedulerClient(scheduler).Preseed(ctx, request); err != nil {
				g.Logger.Warn("preseeding is incomplete", "function", version.Function, "scheduler", scheduler.Name, "error", err)
			}
		})
	}
	calls.Wait()
}

func (g *Gateway) getSchedulerClient(scheduler *wire.Member) wire.SchedulerClient {
	return wire.NewSchedulerClient(g.Endpoint.Conn(scheduler.Address, transport.ClassControl))
}
