package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

var errCommitFailed = errors.New("the commit failed")

// refusingCatalog opens an intent and fails its commit.
type refusingCatalog struct {
	wire.CatalogClient
	abortedIDs []uint64
}

func (*refusingCatalog) BeginDeploy(context.Context, *wire.BeginDeployRequest, ...grpc.CallOption) (*wire.DeployIntent, error) {
	return &wire.DeployIntent{Id: 7}, nil
}

func (*refusingCatalog) CommitDeploy(context.Context, *wire.CommitDeployRequest, ...grpc.CallOption) (*wire.Version, error) {
	return nil, errCommitFailed
}

func (c *refusingCatalog) AbortDeploy(ctx context.Context, intent *wire.DeployIntent, _ ...grpc.CallOption) (*wire.Empty, error) {
	if ctx.Err() == nil {
		c.abortedIDs = append(c.abortedIDs, intent.Id)
	}
	return &wire.Empty{}, ctx.Err()
}

func TestFailedDeployAbortsItsIntentAfterItsClientHasGone(t *testing.T) {
	for _, buildErr := range []error{nil, io.ErrUnexpectedEOF} {
		synctest.Test(t, func(t *testing.T) {
			catalog := new(refusingCatalog)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			_, _, err := (&Gateway{catalog: catalog}).commitVersion(ctx, "f", nil,
				func(context.Context) (preparedVersion, error) {
					cancel()
					return preparedVersion{built: &wire.BuildResponse{}}, buildErr
				})
			require.Error(t, err)
			synctest.Wait()
			require.Equal(t, []uint64{7}, catalog.abortedIDs)
		})
	}
}

func TestErrorOfAStalledBundleNamesTheTimeout(t *testing.T) {
	directory := spoolDirectory{path: t.TempDir()}
	_, err := directory.create(http.Header{}, func(file io.Writer) error {
		_, err := io.Copy(file, uploadPart{iotest.ErrReader(os.ErrDeadlineExceeded), "bundle"})
		return err
	})
	require.Contains(t, problem.From(err).Detail, "timeout")
}
