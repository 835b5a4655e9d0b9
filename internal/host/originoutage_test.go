package host

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/wire"
)

// passingSelfTest ends the outage, as a self-test that takes long may see it end.
type passingSelfTest struct {
	runs.SelfTest
	outage *error
}

func (p passingSelfTest) Test(context.Context, *wire.Version) error {
	*p.outage = nil
	return nil
}

func TestFailedStartDuringAnOriginOutageIsNotTheVersionsFault(t *testing.T) {
	outage := errors.New("the bucket answers 503")
	test := outageTest{passingSelfTest{outage: &outage}, func(context.Context, chunk.Hash) error { return outage }}
	version := &wire.Version{Manifest: make([]byte, chunk.HashSize)}
	require.ErrorContains(t, test.Test(t.Context(), version), "503")
	require.NoError(t, test.Test(t.Context(), version))
}
