package catalog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A function's routing reaches the shards with its current version, so a change of it has the guarantee of a deploy.
// The canary and every alias name a retained version, and the canary is never the current one.

func (s server) ChangeRouting(ctx context.Context, change *wire.RoutingChange) (*wire.Version, error) {
	result, err := s.commitFunctionChange(ctx, change.Function, &wire.CatalogCommand{Operation: &wire.CatalogCommand_ChangeRouting{ChangeRouting: change}})
	return cmp.Or(result.version, &wire.Version{}), err
}

// describeRoutingChange orders a promotion with deploys. A pause and each alias are subjects of their own, so they supersede no deploy.
func describeRoutingChange(id uint64, change *wire.RoutingChange) changeRequest {
	name := change.Function
	description, subject := fmt.Sprintf("set paused of %s to %t", name, change.GetSetPaused()), "pause/"+name
	if canary := change.GetPromote(); canary != nil {
		description, subject = fmt.Sprintf("give version %x of %s %d basis points", canary.Manifest, name, canary.BasisPoints), "function/"+name
	} else if alias := change.GetSetAlias(); alias != nil {
		description, subject = fmt.Sprintf("set alias %s of %s to version %x", alias.Alias, name, alias.Manifest), "alias/"+name+"/"+alias.Alias
	}
	return changeRequest{id: id, description: description, subjects: []string{subject}}
}

func (s *state) changeRouting(store kv.ReadWriter, changeID uint64, change *wire.RoutingChange) outcome {
	name, canary, alias := change.Function, change.GetPromote(), change.GetSetAlias()
	key := &wire.VersionKey{Function: name, Manifest: slices.Concat(canary.GetManifest(), alias.GetManifest())}
	function, index, err := s.findVersionLocked(key)
	if err != nil {
		return outcome{err: err}
	}
	version := function.Versions[index]
	_, hasAlias := function.Aliases[alias.GetAlias()]
	switch {
	case canary == nil && alias == nil:
		return s.updateRouting(store, name, nil, func(function *wire.CatalogFunction) { function.IsPaused = change.GetSetPaused() })
	case alias != nil && len(alias.Manifest) == 0 && !hasAlias:
		return outcome{err: status.Errorf(codes.NotFound, "function %q has no alias %q", name, alias.Alias)}
	case alias != nil && len(alias.Manifest) == 0:
		return s.updateRouting(store, name, nil, func(function *wire.CatalogFunction) { delete(function.Aliases, alias.Alias) })
	case alias != nil && !hasAlias && len(function.Aliases) >= api.MaxAliasCount:
		return outcome{err: status.Errorf(codes.FailedPrecondition, "function %q has %d aliases, which is the limit", name, len(function.Aliases))}
	case alias != nil:
		return s.addRoute(store, changeID, version, func(function *wire.CatalogFunction) {
			if function.Aliases == nil {
				function.Aliases = map[string][]byte{}
			}
			function.Aliases[alias.Alias] = alias.Manifest
		})
	case canary.BasisPoints == api.TotalBasisPoints && index > 0:
		return s.makeCurrent(store, changeID, proto.CloneOf(version), false)
	case canary.BasisPoints < api.TotalBasisPoints && index == 0:
		return outcome{err: status.Errorf(codes.FailedPrecondition, "version %x is the current one of function %q, and gets what no canary does", version.Manifest, name)}
	case index == 0 || canary.BasisPoints == 0:
		return s.updateRouting(store, name, version, func(function *wire.CatalogFunction) {
			if index == 0 || bytes.Equal(function.Canary.GetManifest(), canary.Manifest) {
				function.Canary = nil
			}
		})
	default:
		return s.addRoute(store, changeID, version, func(function *wire.CatalogFunction) { function.Canary = canary })
	}
}

// updateRouting returns an outcome with version, which may be nil.
func (s *state) updateRouting(store kv.ReadWriter, name string, version *wire.Version, update func(*wire.CatalogFunction)) outcome {
	function := s.functions.copyRow(name)
	s.advanceSequence(function)
	update(function)
	retireOldVersions(function)
	s.saveFunction(store, name, function)
	return outcome{version: version, sequence: function.Sequence}
}

// addRoute gives a replaced version a new generation, because hosts keep no sandbox of one that they know to be outdated.
func (s *state) addRoute(store kv.ReadWriter, changeID uint64, version *wire.Version, update func(*wire.CatalogFunction)) outcome {
	if err := cmp.Or(s.checkCallees(changeID, version), s.checkCPUFeatures(version)); err != nil {
		return outcome{err: err}
	}
	return s.updateRouting(store, version.Function, version, func(function *wire.CatalogFunction) {
		for _, other := range function.Versions[1:] {
			if bytes.Equal(other.Manifest, version.Manifest) && !isRouted(function, other) {
				other.Generation = function.Sequence
			}
		}
		update(function)
	})
}

func (s *state) stageVersion(store kv.ReadWriter, changeID uint64, version *wire.Version) outcome {
	if _, err := s.getVersionLocked(&wire.VersionKey{Function: version.Function}); err != nil {
		return outcome{err: status.Errorf(codes.FailedPrecondition, "function %q has no version that could keep its traffic; deploy the first without --no-promote", version.Function)}
	}
	if retained, err := s.getVersionLocked(&wire.VersionKey{Function: version.Function, Manifest: version.Manifest}); err == nil {
		return outcome{version: retained, sequence: s.functions.rows[version.Function].Sequence}
	}
	if err := s.checkVersion(changeID, version); err != nil {
		return outcome{err: err}
	}
	return s.updateRouting(store, version.Function, version, func(function *wire.CatalogFunction) {
		version.Generation = function.Sequence
		index := slices.IndexFunc(function.Versions, (*wire.Version).GetIsStaged)
		if index < 0 {
			index = len(function.Versions)
		}
		function.Versions = slices.Insert(function.Versions, index, version)
	})
}

// hasRoute reports whether the canary or an alias names manifest.
func hasRoute(function *wire.CatalogFunction, manifest []byte) bool {
	for _, aliased := range function.Aliases {
		if bytes.Equal(aliased, manifest) {
			return true
		}
	}
	return function.Canary != nil && bytes.Equal(function.Canary.Manifest, manifest)
}

// isRouted reports whether a version keeps its sandboxes when it is not the current one.
func isRouted(function *wire.CatalogFunction, version *wire.Version) bool {
	return version.IsStaged || hasRoute(function, version.Manifest)
}

// findRoutedVersion returns nil unless the version with manifest isRouted.
func findRoutedVersion(function *wire.CatalogFunction, manifest []byte) *wire.Version {
	for _, version := range function.Versions {
		if bytes.Equal(version.Manifest, manifest) && isRouted(function, version) {
			return version
		}
	}
	return nil
}

// listPreseededVersions returns wire.FunctionState.OtherVersions.
func listPreseededVersions(function *wire.CatalogFunction) (versions []*wire.Version) {
	newestStagedIndex := slices.IndexFunc(function.Versions, (*wire.Version).GetIsStaged)
	for index, version := range function.Versions {
		if index > 0 && !version.GetConfig().GetNoPreseed() && (index == newestStagedIndex || hasRoute(function, version.Manifest)) {
			versions = append(versions, version)
		}
	}
	return versions
}

// listOtherVersions returns wire.FunctionRouting.Versions. The settings that it replaces apply to all versions together.
func listOtherVersions(function *wire.CatalogFunction) (versions []*wire.Version) {
	for _, retained := range function.Versions[min(1, len(function.Versions)):] {
		version, current := proto.CloneOf(retained), function.Versions[0].GetConfig()
		config := cmp.Or(version.Config, &wire.FunctionConfig{})
		config.MaxConcurrency, config.ReservedConcurrency = current.GetMaxConcurrency(), current.GetReservedConcurrency()
		config.QueueTimeoutMs, config.QueueQuotaBytes = current.GetQueueTimeoutMs(), current.GetQueueQuotaBytes()
		version.Config, versions = config, append(versions, version)
	}
	return versions
}

// buildRouting leaves out the versions. It accepts a nil function.
func buildRouting(function *wire.CatalogFunction) *wire.FunctionRouting {
	return &wire.FunctionRouting{Sequence: function.GetSequence(), IsPaused: function.GetIsPaused(), Canary: function.GetCanary(), Aliases: function.GetAliases()}
}
