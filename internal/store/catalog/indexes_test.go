package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestIndexesEqualThoseOfARestartedReplica(t *testing.T) {
	m, random := newMachine(), rand.New(rand.NewPCG(1, 1))
	for step := range 8 * retainedScopedChangeCount {
		tokenIDs := append(slices.Sorted(maps.Keys(m.tokens.rows)), 0)
		// The oldest token is never revoked, and begins enough changes for some to expire.
		switch tokenID := tokenIDs[random.IntN(len(tokenIDs))*random.IntN(2)]; random.IntN(50) {
		case 0:
			m.tryTokenCreation(m.issueID(), byte(random.IntN(16)))
		case 1, 2:
			if tokenID != tokenIDs[0] {
				m.tryRevocation(tokenID)
			}
		default:
			request := &wire.Change{TokenId: tokenID, RequestKey: fmt.Append(nil, random.IntN(8*retainedScopedChangeCount))}
			id := m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_IssueChange{IssueChange: request}}).changeID
			require.Equal(t, getRequestKey(request), getRequestKey(m.changeOwners.rows[id]))
		}
		if step%512 == 511 {
			restarted := newState()
			require.NoError(t, restarted.Load(m.store))
			require.Equal(t, restarted.changeIndexes, m.changeIndexes)
		}
	}
}

// Allocations stand for the work, because they do not depend on the machine's load.
func TestTokenCommandsDoNotRebuildTheIndexes(t *testing.T) {
	const tokenCount, changeCount = 2000, 20_000
	m := newMachine()
	createToken := func(name string) (id uint64) {
		token, id := &wire.Token{Digest: []byte(name), Functions: []string{name}}, m.issueID()
		require.NoError(t, m.apply(&wire.CatalogCommand{ChangeId: id, Operation: &wire.CatalogCommand_CreateToken{CreateToken: token}}).err)
		return id
	}
	for index := range tokenCount {
		createToken(fmt.Sprint(index))
	}
	for range changeCount {
		m.issueID()
	}
	var byteCounts []uint64
	for range 5 { // A map may grow in one of them.
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		id := createToken("last")
		m.issueIDTo(id)
		require.Equal(t, codes.OK, m.tryRevocation(id))
		runtime.ReadMemStats(&after)
		byteCounts = append(byteCounts, after.TotalAlloc-before.TotalAlloc)
	}
	require.Less(t, slices.Min(byteCounts), uint64(32<<10))
}
