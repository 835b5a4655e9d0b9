package host

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/wire"
)

// originPollInterval is the pause between two checks of a chunk for which a failed run waits.
const originPollInterval = 2 * time.Second

// outageTest extends the self-test, so that a start which fails while no store can read the origin costs no attempt.
// The host stays in service for the versions that it has.
type outageTest struct {
	runs.SelfTest
	checkOrigin                         func(ctx context.Context, hash chunk.Hash) error
	getLastFailedChunk, getAwaitedChunk func(version chunk.Hash) (chunk.Hash, bool)
	// blockedVersions maps the manifest hash of each version that has failed to start during an outage to an unreadable chunk of it.
	blockedVersions sync.Map
}

func (h *Host) newOutageTest() *outageTest {
	return &outageTest{SelfTest: h.selfTest, getLastFailedChunk: h.swarm.GetLastFailedChunk, getAwaitedChunk: h.swarm.GetOldestAwaitedChunk, checkOrigin: func(ctx context.Context, hash chunk.Hash) error {
		return origin.CheckReadable(ctx, h.config.Endpoint, h.config.Router, hash)
	}}
}

// Test checks the origin first, because an outage may end during the self-test.
func (t *outageTest) Test(ctx context.Context, failed *wire.Version) error {
	hash := chunk.Hash(failed.Manifest)
	if _, isBlocked := t.blockedVersions.Load(hash); isBlocked {
		return fmt.Errorf("version %s waits for the origin", hash)
	}
	checked, originErr := hash, t.checkOrigin(ctx, hash)
	// An outage may affect only some objects of a bucket.
	if failedChunk, found := t.getLastFailedChunk(hash); found && originErr == nil {
		checked, originErr = failedChunk, t.checkOrigin(ctx, failedChunk)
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
	if err := t.checkOrigin(ctx, unreadable.(chunk.Hash)); err != nil {
		return fmt.Errorf("no store can read version %s: %w", hash, err)
	}
	t.blockedVersions.Delete(hash)
	return nil
}

// waitForOrigin returns when the origin answers for the last chunk of version whose fetch has failed, or ctx ends.
// A handler's own timer can expire before a fetch fails, so the oldest unfinished one counts too.
// It does not block the version, whose other invocations may not read that chunk.
func (t *outageTest) waitForOrigin(ctx context.Context, version *wire.Version) (hasWaited bool) {
	isWithheld := func(hash chunk.Hash, found bool) bool { return found && t.checkOrigin(ctx, hash) != nil }
	manifest := chunk.Hash(version.Manifest)
	for ; ; hasWaited = true {
		hasOutage := isWithheld(t.getAwaitedChunk(manifest)) || isWithheld(t.getLastFailedChunk(manifest))
		if !hasOutage || !clock.Sleep(ctx, originPollInterval) {
			return hasWaited
		}
	}
}
