package verify

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	originReadInterval = 500 * time.Millisecond
	// followedVersionCount covers the current and the previous version of each function.
	followedVersionCount = 6
)

var errOriginUseUnread = errors.New("the origin's reads were never read")

// originReadTracker keeps the highest count of origin reads that each version has shown. The cluster retains few
// versions, and loses recent counts if all stores are killed, so a read at the end alone would miss violations.
// It is safe for concurrent use.
type originReadTracker struct {
	readUse func(context.Context, api.Version) (report.VersionUse, error)

	mu       sync.Mutex
	versions []*trackedVersion
}

type trackedVersion struct {
	version api.Version
	// use and err are guarded by originReadTracker.mu. err is nil once a read has succeeded.
	use report.VersionUse
	err error
}

// addVersion returns after the first read, so that later deploys cannot remove a version that was never read.
func (t *originReadTracker) addVersion(ctx context.Context, version api.Version) {
	tracked := &trackedVersion{version: version, err: errOriginUseUnread}
	t.mu.Lock()
	t.versions = append(t.versions, tracked)
	t.mu.Unlock()
	_ = t.readWithRetries(ctx, tracked, time.Now().Add(serviceTimeout)) // tracked.err has the error.
}

// readWithRetries returns nil also for a version that no longer exists.
func (t *originReadTracker) readWithRetries(ctx context.Context, tracked *trackedVersion, deadline time.Time) error {
	for {
		if err := ignoreNotFound(t.readVersion(ctx, tracked)); err == nil || time.Now().After(deadline) || !probe.Sleep(ctx, 5*retryDelay) {
			return err
		}
	}
}

func (t *originReadTracker) listVersions() []*trackedVersion {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.versions)
}

func (t *originReadTracker) readRepeatedly(ctx context.Context) {
	for probe.Sleep(ctx, originReadInterval) {
		t.readRecent(ctx)
	}
}

func (t *originReadTracker) readRecent(ctx context.Context) {
	versions := t.listVersions()
	var reads sync.WaitGroup
	for _, tracked := range versions[max(0, len(versions)-followedVersionCount):] {
		reads.Go(func() { _ = t.readVersion(ctx, tracked) }) // tracked.err has the error if it matters.
	}
	reads.Wait()
}

func (t *originReadTracker) readVersion(ctx context.Context, tracked *trackedVersion) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	use, err := t.readUse(ctx, tracked.version)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && use.OriginReadBytes >= tracked.use.OriginReadBytes {
		tracked.use = use
	}
	if tracked.err != nil {
		tracked.err = err
	}
	return err
}

// completeDeploys reads every version once more, and sets Use and UseError of the acknowledged deploys. The read of a
// version that still exists must succeed within timeout. No other call may run meanwhile.
func (t *originReadTracker) completeDeploys(ctx context.Context, deploys []history.Deploy, timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	for _, tracked := range t.versions {
		err := t.readWithRetries(ctx, tracked, deadline)
		deploy := &deploys[slices.IndexFunc(deploys, func(deploy history.Deploy) bool { return deploy.Version == tracked.version.Version })]
		deploy.Use = tracked.use
		if err = errors.Join(err, tracked.err); err != nil {
			deploy.UseError = err.Error()
		}
	}
}
