package auth

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// listLifetime counts from the moment that a list was requested. It exceeds a host's lease, so a failover
	// of the catalog that hosts run through does not interrupt scoped tokens either.
	listLifetime = 3 * time.Second
	// PropagationDelay is the time after a commit and its fence from which no gateway uses an earlier list. The margin
	// allows for differences in clock rate.
	PropagationDelay = listLifetime + listLifetime/20
	refreshInterval  = 250 * time.Millisecond
	// listWaitTimeout is as long as a request that may have run waits for its shard.
	listWaitTimeout = 30 * time.Second
)

var errListStale = errors.New("this gateway cannot confirm its list of scoped tokens with the catalog or the shards; send the request again")

// ScopedTokens is a gateway's copy of the catalog's tokens, so that no request waits for the catalog. It is
// safe for concurrent use.
type ScopedTokens struct {
	current atomic.Pointer[tokenList]
}

// tokenList is immutable.
type tokenList struct {
	revision   uint64
	expiry     time.Time
	byDigest   map[[sha256.Size]byte]*wire.Token
	byFunction map[string][]*wire.Token
}

// getList returns an empty list with its error.
func (s *ScopedTokens) getList() (*tokenList, error) {
	if s == nil {
		return &tokenList{}, nil
	}
	if list := s.current.Load(); list != nil && time.Now().Before(list.expiry) {
		return list, nil
	}
	return &tokenList{}, errListStale
}

// RetryWhileStale repeats check while that fails for lack of a current list, as after a pause of the gateway. It is for a request whose
// invocation has run, which a client without an ID would run again after an error.
func RetryWhileStale(ctx context.Context, check func() error) error {
	for startTime := time.Now(); ; {
		if err := check(); !errors.Is(err, errListStale) || time.Since(startTime) > listWaitTimeout || !clock.Sleep(ctx, refreshInterval/10) {
			return err
		}
	}
}

// Run keeps the copy current until ctx ends. fetch is wire.TokensClient.ListTokens.
func (s *ScopedTokens) Run(ctx context.Context, fetch func(context.Context, *wire.ListTokensRequest, ...grpc.CallOption) (*wire.TokenList, error)) {
	for list := new(tokenList); ctx.Err() == nil; clock.Sleep(ctx, refreshInterval) {
		expiry := time.Now().Add(listLifetime)
		fetchCtx, cancel := context.WithDeadline(ctx, expiry)
		fetched, err := fetch(fetchCtx, &wire.ListTokensRequest{Revision: list.revision})
		cancel()
		if err == nil {
			list = list.renew(fetched, expiry)
			s.current.Store(list)
		}
	}
}

// ExtendWhileUnrefreshed keeps the copy in use for as long as the shards know of no later one, until ctx ends. consult is fence.Consult.
func (s *ScopedTokens) ExtendWhileUnrefreshed(ctx context.Context, consult func(context.Context) (*wire.FenceVerdict, error)) {
	for clock.Sleep(ctx, refreshInterval) {
		list := s.current.Load()
		if list == nil || time.Until(list.expiry) > listLifetime/2 {
			continue
		}
		extended := *list
		extended.expiry = time.Now().Add(listLifetime)
		consultCtx, cancel := context.WithDeadline(ctx, extended.expiry)
		verdict, err := consult(consultCtx)
		cancel()
		if err == nil && verdict.TokenRevision <= list.revision {
			s.current.CompareAndSwap(list, &extended)
		}
	}
}

func (l tokenList) renew(fetched *wire.TokenList, expiry time.Time) *tokenList {
	if fetched.Revision != l.revision {
		l = tokenList{revision: fetched.Revision, byDigest: map[[sha256.Size]byte]*wire.Token{}, byFunction: map[string][]*wire.Token{}}
		for _, token := range fetched.Tokens {
			l.byDigest[[sha256.Size]byte(token.Digest)] = token
			for _, function := range token.Functions {
				l.byFunction[function] = append(l.byFunction[function], token)
			}
		}
	}
	l.expiry = expiry
	return &l
}
