package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// originPollInterval is the pause between two checks of a chunk for which a failed run waits.
	originPollInterval = 2 * time.Second
	// lostChunkTimeout is how long each attempt waits for a chunk that no store has, which a repair or an operator may bring back.
	lostChunkTimeout = 10 * time.Second
)

// outageTest extends the self-test, so that a start which fails while no store can read the origin costs no attempt.
// The host stays in service for the versions that it has.
type outageTest struct {
	runs.SelfTest
	checkOrigin                         func(ctx context.Context, hash chunk.Hash) error
	getLastFailedChunk, getAwaitedChunk func(version chunk.Hash) (chunk.Hash, bool)
	checks                              singleflight.Group
	// blockedVersions maps the manifest hash of each version that has failed to start during an outage to an unreadable chunk of it.
	blockedVersions sync.Map
}

func (h *Host) newOutageTest() *outageTest {
	return &outageTest{SelfTest: h.selfTest, getLastFailedChunk: h.swarm.GetLastFailedChunk, getAwaitedChunk: h.swarm.GetOldestAwaitedChunk, checkOrigin: func(ctx context.Context, hash chunk.Hash) error {
		return origin.CheckReadable(ctx, h.config.Endpoint, h.config.Router, hash)
	}}
}

// checkChunk is checkOrigin with one call for all concurrent callers, because a refused object makes every store list its bucket.
func (t *outageTest) checkChunk(ctx context.Context, hash chunk.Hash) error {
	select {
	case result := <-t.checks.DoChan(string(hash[:]), func() (any, error) { return nil, t.checkOrigin(context.WithoutCancel(ctx), hash) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkOutage is checkChunk without the error of a chunk that no store has.
func (t *outageTest) checkOutage(ctx context.Context, hash chunk.Hash) error {
	if err := t.checkChunk(ctx, hash); !errors.Is(err, chunk.ErrNotFound) {
		return err
	}
	return nil
}

// Test checks the origin first, because an outage may end during the self-test.
func (t *outageTest) Test(ctx context.Context, failed *wire.Version) error {
	hash := chunk.Hash(failed.Manifest)
	if _, isBlocked := t.blockedVersions.Load(hash); isBlocked {
		return fmt.Errorf("version %s waits for the origin", hash)
	}
	checked, originErr := hash, t.checkOutage(ctx, hash)
	// An outage may affect only some objects of a bucket.
	if failedChunk, found := t.getLastFailedChunk(hash); found && originErr == nil {
		checked, originErr = failedChunk, t.checkOutage(ctx, failedChunk)
	}
	if originErr != nil {
		t.blockedVersions.Store(hash, checked)
	}
	return cmp.Or(t.SelfTest.Test(ctx, failed), originErr)
}

// checkVersion fails the starts of a blocked version at once until the outage ends. They are repeated without a limit,
// and would otherwise hold every slot while they wait for pages.
func (t *outageTest) checkVersion(ctx context.Context, version *wire.Version) error {
	hash := chunk.Hash(version.Manifest)
	unreadable, isBlocked := t.blockedVersions.Load(hash)
	if !isBlocked {
		return nil
	}
	if err := t.checkOutage(ctx, unreadable.(chunk.Hash)); err != nil {
		return fmt.Errorf("no store can read version %s: %w", hash, err)
	}
	t.blockedVersions.Delete(hash)
	return nil
}

// waitForOrigin returns when the origin has the last chunk of version whose fetch has failed, has lacked it for lostChunkTimeout,
// or ctx ends. A handler's own timer can expire before a fetch fails, so the oldest unfinished one counts too. hasWaited is set
// only for an outage. It does not block the version, whose other invocations may not read that chunk.
func (t *outageTest) waitForOrigin(ctx context.Context, version *wire.Version) (hasWaited bool) {
	manifest := chunk.Hash(version.Manifest)
	for lossDeadline := time.Now().Add(lostChunkTimeout); ; {
		var err error
		if hash, found := t.getAwaitedChunk(manifest); found {
			err = t.checkOutage(ctx, hash)
		}
		if hash, found := t.getLastFailedChunk(manifest); found && err == nil {
			err = t.checkChunk(ctx, hash)
		}
		isLost := errors.Is(err, chunk.ErrNotFound)
		if err == nil || isLost && !time.Now().Before(lossDeadline) || !clock.Sleep(ctx, originPollInterval) {
			return hasWaited
		}
		hasWaited = hasWaited || !isLost
	}
}
