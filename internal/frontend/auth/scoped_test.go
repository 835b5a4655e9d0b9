package auth

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestListExpiresFromItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret := api.GenerateTokenSecret()
		digest := ComputeDigest(secret)
		tokens := Tokens{Admin: []string{"admin"}, Scoped: new(ScopedTokens)}
		var callCount atomic.Int32
		go tokens.Scoped.Run(t.Context(), func(context.Context, *wire.ListTokensRequest, ...grpc.CallOption) (*wire.TokenList, error) {
			if callCount.Add(1) > 1 {
				return nil, errors.New("the catalog is unreachable")
			}
			time.Sleep(listLifetime / 2)
			return &wire.TokenList{Revision: 1, Tokens: []*wire.Token{{Digest: digest[:], Functions: []string{"f"}, Scopes: []string{api.ScopeInvoke}}}}, nil
		})
		_, err := tokens.GetGrant(secret)
		require.ErrorIs(t, err, errListStale)

		time.Sleep(listLifetime - time.Millisecond)
		grant, err := tokens.GetGrant(secret)
		require.NoError(t, err)
		require.NoError(t, grant.Check(Invoke, "f"))

		time.Sleep(time.Millisecond)
		grant, err = tokens.GetGrant(secret)
		require.ErrorIs(t, err, errListStale)
		require.False(t, grant.IsValid())
		grant, err = tokens.GetGrant("admin")
		require.NoError(t, errors.Join(err, grant.Check(Administer, "")))
	})
}

func TestListOutlastsTheCatalogUntilTheShardsKnowALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scoped := new(ScopedTokens)
		var callCount, fencedRevision atomic.Uint64
		go scoped.Run(t.Context(), func(context.Context, *wire.ListTokensRequest, ...grpc.CallOption) (*wire.TokenList, error) {
			if callCount.Add(1) > 1 {
				return nil, errors.New("the catalog is unreachable")
			}
			return &wire.TokenList{Revision: 1}, nil
		})
		go scoped.ExtendWhileUnrefreshed(t.Context(), func(context.Context) (*wire.FenceVerdict, error) {
			verdict := &wire.FenceVerdict{TokenRevision: fencedRevision.Load()}
			time.Sleep(listLifetime / 4)
			return verdict, nil
		})
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			_, err := scoped.getList()
			require.NoError(t, err)
		}
		fencedRevision.Store(2)
		time.Sleep(listLifetime)
		_, err := scoped.getList()
		require.ErrorIs(t, err, errListStale)
		t.Cleanup(func() { time.Sleep(listLifetime) })
	})
}
