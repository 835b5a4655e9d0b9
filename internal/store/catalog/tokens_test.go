package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func (m machine) tryTokenCreation(id uint64, digest byte) codes.Code {
	token := &wire.Token{Digest: []byte{digest}, Functions: []string{functionName}}
	return status.Code(m.apply(&wire.CatalogCommand{ChangeId: id, Operation: &wire.CatalogCommand_CreateToken{CreateToken: token}}).err)
}

func (m machine) tryRevocation(tokenID uint64) codes.Code {
	return status.Code(m.apply(&wire.CatalogCommand{ChangeId: m.issueID(), Operation: &wire.CatalogCommand_RevokeToken{RevokeToken: tokenID}}).err)
}

func TestDelayedCreationCannotUndoRevocation(t *testing.T) {
	m := newMachine()
	createdID, delayedID := m.issueID(), m.issueID()
	require.Equal(t, codes.OK, m.tryTokenCreation(createdID, 1))
	require.Equal(t, codes.InvalidArgument, m.tryTokenCreation(createdID, 2))
	require.Equal(t, codes.FailedPrecondition, m.tryTokenCreation(m.issueID(), 1))
	require.Equal(t, codes.OK, m.tryRevocation(createdID))
	require.Equal(t, codes.OK, m.tryTokenCreation(createdID, 1))
	require.Equal(t, codes.NotFound, m.tryRevocation(delayedID))
	require.Equal(t, codes.Aborted, m.tryTokenCreation(delayedID, 3))
	require.Empty(t, m.tokens.rows)
}

func TestTokensOfOneFunctionAreLimited(t *testing.T) {
	m := newMachine()
	for digest := range byte(api.MaxTokensPerFunction) {
		require.Equal(t, codes.OK, m.tryTokenCreation(m.issueID(), digest))
	}
	require.NoError(t, m.Load(m.store))
	require.Equal(t, codes.FailedPrecondition, m.tryTokenCreation(m.issueID(), api.MaxTokensPerFunction))
}
