package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// describeTokenCreation identifies the request by a hash, because descriptions appear in error messages.
func describeTokenCreation(id uint64, token *wire.Token) changeRequest {
	hash := sha256.Sum256(fmt.Appendf(nil, "%x %q %q", token.Digest, token.Functions, token.Scopes))
	return changeRequest{id: id, description: fmt.Sprintf("create a token with fingerprint %x", hash[:8]), subjects: []string{formatTokenSubject(id)}}
}

// describeRevocation also fences a token that does not exist, whose creation may be delayed.
func describeRevocation(id, tokenID uint64) changeRequest {
	return changeRequest{id: id, description: fmt.Sprintf("revoke token %d", tokenID), subjects: []string{formatTokenSubject(tokenID)}, fencesOnError: true}
}

func formatTokenSubject(tokenID uint64) string { return fmt.Sprintf("token/%d", tokenID) }

// createToken's limits are replicated behavior, so they may change only with the cluster version.
func (s *state) createToken(store kv.ReadWriter, token *wire.Token, changeID uint64, unixMs int64) outcome {
	if len(s.tokens.rows) >= api.MaxTokenCount {
		return outcome{err: status.Errorf(codes.FailedPrecondition, "the cluster has %d tokens, which is the limit; revoke one", api.MaxTokenCount)}
	}
	if otherID, isTaken := s.tokenIDsByDigest[string(token.Digest)]; isTaken {
		return outcome{err: status.Errorf(codes.FailedPrecondition, "token %d has the same secret", otherID)}
	}
	for _, function := range token.Functions {
		if s.tokenCounts[function] >= api.MaxTokensPerFunction {
			return outcome{err: status.Errorf(codes.FailedPrecondition, "function %q has %d tokens, which is the limit; revoke one", function, api.MaxTokensPerFunction)}
		}
	}
	token.Id, token.CreatedUnixMs = changeID, unixMs
	if replaced := s.tokens.rows[token.Id]; replaced != nil { // Commands without a change ID share the ID zero.
		s.unindexToken(replaced)
	}
	s.tokens.set(store, token.Id, token)
	s.indexToken(token)
	s.counters.TokenRevision++
	return outcome{}
}

func (s *state) revokeToken(store kv.ReadWriter, tokenID uint64) outcome {
	if s.tokens.rows[tokenID] == nil {
		return outcome{err: status.Errorf(codes.NotFound, "token %d does not exist", tokenID)}
	}
	s.unindexToken(s.tokens.rows[tokenID])
	s.tokens.delete(store, tokenID)
	s.counters.TokenRevision++
	return outcome{}
}

func (s server) CreateToken(ctx context.Context, token *wire.Token) (*wire.Token, error) {
	if len(token.Digest) != sha256.Size {
		return nil, status.Errorf(codes.InvalidArgument, "create token: the digest has %d bytes, expected %d", len(token.Digest), sha256.Size)
	}
	result, err := s.commitChange(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_CreateToken{CreateToken: token}})
	if err == nil && result.token == nil {
		err = status.Error(codes.Aborted, "the token was created and has been revoked since")
	} else if err == nil {
		err = s.fenceTokens(ctx)
	}
	return result.token, err
}

func (s server) RevokeToken(ctx context.Context, token *wire.Token) (*wire.Empty, error) {
	_, err := s.commitChange(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_RevokeToken{RevokeToken: token.Id}})
	// Another request may have revoked the token and not reached the shards.
	if err == nil || status.Code(err) == codes.NotFound {
		err = cmp.Or(s.fenceTokens(ctx), err)
	}
	return &wire.Empty{}, err
}

func (s server) ListTokens(ctx context.Context, request *wire.ListTokensRequest) (*wire.TokenList, error) {
	list := &wire.TokenList{}
	return list, s.readLatestState(ctx, func(state *state) error {
		if list.Revision = state.counters.TokenRevision; list.Revision != request.Revision {
			for _, id := range slices.Sorted(maps.Keys(state.tokens.rows)) {
				list.Tokens = append(list.Tokens, state.tokens.rows[id])
			}
		}
		return nil
	})
}
