package gateway

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/wire"
)

type unreachableHost struct{ wire.HostClient }

func (unreachableHost) Build(ctx context.Context, _ ...grpc.CallOption) (wire.Host_BuildClient, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestUnreachableBuilderIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := new(Gateway).streamBundle(t.Context(), unreachableHost{}, &wire.BuildRequest{}, strings.NewReader(""))
		require.ErrorIs(t, err, errBuildDeclined)
	})
}
