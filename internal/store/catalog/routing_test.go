package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

// routingModel names each version by the first byte of its manifest. Zero is no canary.
type routingModel struct {
	current, canary byte
	aliases         map[string]byte
	wasCurrent      map[byte]bool
}

// TestShardsRouteAsTheLastChangeSays applies random changes to the catalog's state, and its messages to a ledger in any order.
func TestShardsRouteAsTheLastChangeSays(t *testing.T) {
	for seed := range uint64(20) {
		random, s, store, shard, shardStore := rand.New(rand.NewPCG(seed, 0)), newState(), ledgertest.State{}, ledger.New(), ledgertest.State{}
		model := routingModel{aliases: map[string]byte{}, wasCurrent: map[byte]bool{}}
		var messages []*wire.SetFunctionRequest
		for number := byte(1); number < 150; number++ {
			applyRandomChange(t, random, s, store, &model, number)
			model.wasCurrent[model.current] = true
			function := s.functions.rows[functionName]
			function.PropagatedSequence = function.Sequence
			routing := buildRouting(function)
			routing.Versions = listOtherVersions(function)
			messages = append(messages, &wire.SetFunctionRequest{Version: function.Versions[0], Routing: routing})
			for _, message := range []*wire.SetFunctionRequest{messages[len(messages)-1], messages[random.IntN(len(messages))]} {
				shard.Apply(shardStore, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: message}})
			}

			selectNumber := func(qualifier string, index int) byte {
				version := shard.SelectVersion(&wire.LedgerRecord{Function: functionName, InvocationId: fmt.Sprint(index), Qualifier: qualifier}, 0)
				require.False(t, s.isOutdatedLocked(functionName, version.Generation), "seed %d: %v gets traffic", seed, version)
				return version.Manifest[0]
			}
			counts := map[byte]int{}
			for index := range 200 {
				counts[selectNumber("", index)]++
			}
			require.Equal(t, 200, counts[model.current]+counts[model.canary], "seed %d", seed)
			if model.canary != 0 {
				require.InDelta(t, 50, counts[model.canary], 30, "seed %d", seed)
			}
			for alias, expected := range model.aliases {
				require.Equal(t, expected, selectNumber(alias, 0), "seed %d", seed)
			}
			require.LessOrEqual(t, len(function.Versions), retainedVersionCount+stagedVersionCount+len(model.aliases)+1)
		}
	}
}

func applyRandomChange(t *testing.T, random *rand.Rand, s *state, store ledgertest.State, model *routingModel, number byte) {
	version := &wire.Version{Function: functionName, Manifest: newManifest(number)}
	retained := s.functions.rows[functionName].GetVersions()
	kind := random.IntN(7) * min(1, len(retained))
	var other *wire.Version
	if len(retained) > 0 {
		other = retained[random.IntN(len(retained))]
	}
	promote := func(basisPoints uint32) error {
		return s.changeRouting(store, 0, &wire.RoutingChange{Function: functionName, Kind: &wire.RoutingChange_Promote{Promote: &wire.Canary{Manifest: other.Manifest, BasisPoints: basisPoints}}}).err
	}
	switch kind {
	case 0:
		require.NoError(t, s.makeCurrent(store, 0, version, false).err)
		model.current, model.canary = number, 0
	case 1, 2:
		version.IsStaged = true
		require.NoError(t, s.stageVersion(store, 0, version).err)
	case 3:
		if err := promote(2500); other.Manifest[0] == model.current {
			require.Error(t, err)
		} else {
			model.canary = other.Manifest[0]
		}
	case 4:
		require.NoError(t, promote(api.TotalBasisPoints))
		model.current, model.canary = other.Manifest[0], 0
	case 5:
		alias := &wire.RoutingChange_SetAlias{Alias: fmt.Sprint("alias-", random.IntN(3)), Manifest: other.Manifest}
		require.NoError(t, s.changeRouting(store, 0, &wire.RoutingChange{Function: functionName, Kind: &wire.RoutingChange_SetAlias_{SetAlias: alias}}).err)
		model.aliases[alias.Alias] = other.Manifest[0]
	default:
		result := s.rollBack(store, 0, &wire.VersionKey{Function: functionName})
		if model.canary != 0 {
			require.Equal(t, model.current, result.version.Manifest[0], "a rollback only ends a canary")
		} else if result.err == nil {
			require.True(t, model.wasCurrent[result.version.Manifest[0]], "a rollback returns to no staged version")
			require.True(t, slices.ContainsFunc(retained[1:], func(version *wire.Version) bool { return bytes.Equal(version.Manifest, result.version.Manifest) }))
			model.current = result.version.Manifest[0]
		}
		model.canary = 0
	}
}
