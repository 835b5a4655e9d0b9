package host

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/wire"
)

// outageTest extends the self-test, so that a start which fails while no store can read the origin costs no attempt.
// The host stays in service for the versions that it has.
type outageTest struct {
	runs.SelfTest
	checkOrigin func(ctx context.Context, hash chunk.Hash) error
	// blockedVersions holds the manifest hashes of the versions that have failed to start during an outage.
	blockedVersions sync.Map
}

func (h *Host) newOutageTest() *outageTest {
	return &outageTest{SelfTest: h.selfTest, checkOrigin: func(ctx context.Context, hash chunk.Hash) error {
		return origin.CheckReadable(ctx, h.config.Endpoint, h.config.Router, hash)
	}}
}

// Test checks the origin first, because an outage may end during the self-test.
func (t *outageTest) Test(ctx context.Context, failed *wire.Version) error {
	hash := chunk.Hash(failed.Manifest)
	if _, isBlocked := t.blockedVersions.Load(hash); isBlocked {
		return fmt.Errorf("version %s waits for the origin", hash)
	}
	originErr := t.checkOrigin(ctx, hash)
	if originErr != nil {
		t.blockedVersions.Store(hash, struct{}{})
	}
	return cmp.Or(t.SelfTest.Test(ctx, failed), originErr)
}

// checkVersion fails the starts of a blocked version at once until the outage ends. They are repeated without a limit,
// and would otherwise hold every slot while they wait for pages.
func (t *outageTest) checkVersion(ctx context.Context, version *wire.Version) error {
	hash := chunk.Hash(version.Manifest)
	if _, isBlocked := t.blockedVersions.Load(hash); !isBlocked {
		return nil
	}
	if err := t.checkOrigin(ctx, hash); err != nil {
		return fmt.Errorf("no store can read version %s: %w", hash, err)
	}
	t.blockedVersions.Delete(hash)
	return nil
}
