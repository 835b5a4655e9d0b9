package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	auditInterval = 5 * time.Second
	// firstAuditInterval applies until the catalog has answered.
	firstAuditInterval = 100 * time.Millisecond
	// auditWaitTimeout is how long a request waits for its pass. It is below the timeout of a status request.
	auditWaitTimeout = 1500 * time.Millisecond
	// auditCallTimeout bounds a pass's calls to the catalog.
	auditCallTimeout = 5 * time.Second
	// recoveryConcurrency is the number of absent chunks that are read at once.
	recoveryConcurrency = 8
)

// absenceFinder returns those of a version's hashes that this store is responsible for and does not have.
// isNew means that the version was deployed after the first pass of the epoch.
type absenceFinder func(ctx context.Context, hashes []chunk.Hash, isNew bool) ([]chunk.Hash, error)

// auditor compares this store's part of the origin with the catalog's versions, and recovers absent chunks. Stores
// that compare only each other agree when all of them lack a chunk.
//
// A version is checked once in an epoch, which lasts while the backend's generation and the list of stores stay the same.
type auditor struct {
	service  *Service
	repairer *hostRepairer
	wakeups  chan struct{}
	// nextPass has not begun yet.
	nextPass    atomic.Pointer[auditPass]
	lastProblem atomic.Pointer[string]

	// Only run uses the other fields. digest is nil until the first pass of an epoch has listed the versions.
	generation uint64
	stores     []string
	digest     []byte
	versions   []*versionAudit
	// budgetStores is the list of stores for which the arbiter knows the older versions.
	budgetStores []string
}

type auditPass struct {
	done   chan struct{}
	result *wire.OriginAudit
}

type versionAudit struct {
	version         *wire.Version
	isNew, isListed bool
	absent          []chunk.Hash
}

func newAuditor(service *Service) *auditor {
	a := &auditor{service: service, repairer: &hostRepairer{service: service}, wakeups: make(chan struct{}, 1)}
	a.nextPass.Store(&auditPass{done: make(chan struct{})})
	a.lastProblem.Store(new(string))
	return a
}

// requestAudit returns the result of a pass that begins after the call, or an incomplete one if that takes long.
func (a *auditor) requestAudit(ctx context.Context) *wire.OriginAudit {
	pass := a.nextPass.Load()
	select {
	case a.wakeups <- struct{}{}:
	default:
	}
	select {
	case <-pass.done:
		return pass.result
	case <-time.After(auditWaitTimeout):
	case <-ctx.Done():
	}
	return &wire.OriginAudit{Problem: *a.lastProblem.Load()}
}

func (a *auditor) run(ctx context.Context) {
	for {
		interval := auditInterval
		if a.digest == nil {
			interval = firstAuditInterval
		}
		select {
		case <-a.wakeups:
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
		pass := a.nextPass.Swap(&auditPass{done: make(chan struct{})})
		pass.result = a.runPass(ctx)
		if previous := a.lastProblem.Swap(&pass.result.Problem); pass.result.Problem != *previous && pass.result.Problem != "" && ctx.Err() == nil {
			a.service.config.Logger.Warn("the origin is incomplete", "problem", pass.result.Problem)
		}
		close(pass.done)
	}
}

func (a *auditor) runPass(ctx context.Context) *wire.OriginAudit {
	backend, stores := a.service.backend, a.service.config.Router.Stores()
	if generation := backend.getGeneration(); generation != a.generation || !slices.Equal(wire.ListMemberKeys(stores), a.stores) {
		a.generation, a.stores, a.digest, a.versions = generation, wire.ListMemberKeys(stores), nil, nil
	}
	result := &wire.OriginAudit{Stores: a.stores}
	if len(stores) == 0 || a.updateVersions(ctx) != nil {
		return result // The status names a catalog that does not answer.
	}
	var err error
	if result.Warning, err = backend.checkOwnership(ctx); err != nil {
		result.Problem = fmt.Sprintf("store %s: %v", a.service.config.Endpoint.Name(), err)
		return result
	}
	findAbsent, incompleteCount := backend.newAbsenceFinder(stores), 0
	for _, audited := range a.versions {
		if err := a.completeVersion(ctx, audited, findAbsent); err != nil {
			if incompleteCount++; incompleteCount == 1 {
				result.Problem = a.describeFailure(audited.version, err)
			}
		}
	}
	if incompleteCount > 0 {
		// This makes the catalog forget the retired versions that nothing needs, so deleting a function ends its problem.
		listCtx, cancel := context.WithTimeout(ctx, auditCallTimeout)
		defer cancel()
		_, _ = ListRoots(listCtx, a.service.config.Router)
	}
	result.IsComplete = incompleteCount == 0 && backend.getGeneration() == a.generation
	return result
}

func listStoredVersions(ctx context.Context, config Config, knownDigest []byte) (*wire.StoredVersions, error) {
	ctx, cancel := context.WithTimeout(ctx, auditCallTimeout)
	defer cancel()
	return router.CallMethod(ctx, config.Router, router.CatalogGroup, wire.NewVersionInventoryClient, wire.VersionInventoryClient.ListStoredVersions, &wire.StoredVersions{Digest: knownDigest})
}

func (a *auditor) updateVersions(ctx context.Context) error {
	stored, err := listStoredVersions(ctx, a.service.config, a.digest)
	if err != nil || a.digest != nil && slices.Equal(stored.Digest, a.digest) {
		return err
	}
	if !slices.Equal(a.budgetStores, a.stores) {
		a.budgetStores = a.stores
		a.service.arbiter.setOlderVersions(stored.Versions)
	}
	previous, isIncomplete := map[string]*versionAudit{}, map[string]bool{}
	for _, audited := range a.versions {
		previous[manifest.FormatVersionKey(audited.version)] = audited
		if !audited.isListed || len(audited.absent) > 0 {
			isIncomplete[string(audited.version.Manifest)] = true
		}
	}
	a.versions = nil
	for _, version := range stored.Versions {
		audited := previous[manifest.FormatVersionKey(version)]
		if audited == nil {
			// A new working set changes the key, but its upload has verified no other chunk.
			audited = &versionAudit{version: version, isNew: a.digest != nil && !isIncomplete[string(version.Manifest)]}
		}
		a.versions = append(a.versions, audited)
	}
	a.digest = stored.Digest
	return nil
}

// completeVersion returns nil when no chunk of a version is absent. It stops at the first that it cannot recover.
func (a *auditor) completeVersion(ctx context.Context, audited *versionAudit, findAbsent absenceFinder) error {
	if !audited.isListed {
		hashes, err := manifest.ListChunks(ctx, a.repairer, audited.version)
		if err != nil {
			return err
		}
		if audited.absent, err = findAbsent(ctx, hashes, audited.isNew); err != nil {
			return err
		}
		audited.isListed = true
	}
	for len(audited.absent) > 0 {
		count := min(len(audited.absent), copyBatchCount)
		if err := a.repairer.recoverChunks(ctx, audited.absent[:count]); err != nil {
			return err
		}
		audited.absent = audited.absent[count:]
	}
	audited.absent = nil
	return nil
}

func (a *auditor) describeFailure(version *wire.Version, err error) string {
	if errors.Is(err, chunk.ErrNotFound) {
		return fmt.Sprintf("chunks of version %.6x of function %q are missing; keep a drained store running until it has copied them, "+
			"check --origin, restart a store whose disk has failed, or else delete the function and deploy it again", version.Manifest, version.Function)
	}
	return fmt.Sprintf("store %s cannot complete version %.6x of function %q: %v", a.service.config.Endpoint.Name(), version.Manifest, version.Function, err)
}

// readChunks reads every chunk of hashes, or fails.
func readChunks(ctx context.Context, source chunk.Source, hashes []chunk.Hash) ([]storedChunk, error) {
	chunks := make([]storedChunk, len(hashes))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(recoveryConcurrency)
	for index, hash := range hashes {
		chunks[index].hash = hash
		reads.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				chunks[index].stored, err = source.Get(ctx, hash)
			}
			return err
		})
	}
	return chunks, reads.Wait()
}
