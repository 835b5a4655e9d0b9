package host

import (
	"cmp"
	"context"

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
}

func (h *Host) newOutageTest() outageTest {
	return outageTest{h.selfTest, func(ctx context.Context, hash chunk.Hash) error {
		return origin.CheckReadable(ctx, h.config.Endpoint, h.config.Router, hash)
	}}
}

// Test checks the origin first, because an outage may end during the self-test.
func (t outageTest) Test(ctx context.Context, failed *wire.Version) error {
	originErr := t.checkOrigin(ctx, chunk.Hash(failed.Manifest))
	return cmp.Or(t.SelfTest.Test(ctx, failed), originErr)
}
