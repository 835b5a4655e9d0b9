package lambdaapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// A published version is a number for a retained one.

// aliasLabelPrefix precedes an alias in the label that has its description.
const aliasLabelPrefix = "alias/"

// functionState is what the catalog has about one function. It has at least one version.
type functionState struct {
	*wire.VersionList
	routing *wire.FunctionRouting
}

func loadState(ctx context.Context, catalog wire.CatalogClient, function string) (functionState, error) {
	list, err := catalog.ListVersions(ctx, &wire.VersionKey{Function: function})
	return newFunctionState(list, function), err
}

func newFunctionState(list *wire.VersionList, function string) functionState {
	return functionState{list, list.GetRoutings()[function]}
}

func (c *call) loadState() (functionState, error) { return loadState(c.ctx, c.Catalog, c.function) }

// FindPublishedNumber returns zero for a version that has not been published.
func FindPublishedNumber(list *wire.VersionList, manifest []byte) uint64 {
	for number, published := range list.GetLabels().GetPublishedManifests() {
		if bytes.Equal(published, manifest) {
			return number
		}
	}
	return 0
}

// formatNumber returns the version ID for a version that has not been published.
func formatNumber(number uint64, manifest []byte) string {
	if number == 0 {
		return hex.EncodeToString(manifest)
	}
	return strconv.FormatUint(number, 10)
}

func (s functionState) getNumber(manifest []byte) string {
	return formatNumber(FindPublishedNumber(s.VersionList, manifest), manifest)
}

// findVersion resolves an alias, a number or a version ID.
func (s functionState) findVersion(qualifier string) (*wire.Version, error) {
	for _, version := range s.Versions {
		if bytes.Equal(version.Manifest, s.routing.GetAliases()[qualifier]) {
			return version, nil
		}
	}
	for _, version := range s.Versions {
		if qualifier == s.getNumber(version.Manifest) || qualifier == hex.EncodeToString(version.Manifest) {
			return version, nil
		}
	}
	return nil, problem.New(http.StatusNotFound, "Function not found: %.250s", formatARN(s.Versions[0].Function, qualifier))
}

func isVersionNumber(qualifier string) bool {
	_, err := strconv.ParseUint(qualifier, 10, 63)
	return err == nil
}

func (c *call) loadQualifiedVersion() (state functionState, version *wire.Version, number string, err error) {
	if state, err = c.loadState(); err != nil {
		return state, nil, "", err
	} else if c.qualifier == "" {
		return state, state.Versions[0], api.LatestQualifier, nil
	}
	version, err = state.findVersion(c.qualifier)
	return state, version, state.getNumber(version.GetManifest()), err
}

func (c *call) describePublished(outcome *wire.EditOutcome) (document, error) {
	number := formatNumber(outcome.PublishedNumber, outcome.Version.Manifest)
	return c.describeConfiguration(outcome.Version, number, number)
}

func (c *call) publishVersion() (any, error) {
	var revision, codeHash string
	if err := cmp.Or(c.fields.takeAll(map[string]any{"RevisionId": &revision, "CodeSha256": &codeHash}), c.refuseQualifier()); err != nil {
		return nil, err
	}
	outcome, err := c.commitEdit(func(state functionState) (Edit, error) {
		current, err := c.describeConfiguration(state.Versions[0], "", "")
		switch {
		case err != nil:
			return Edit{}, err
		case revision != "" && revision != current["RevisionId"]:
			return Edit{}, problem.New(http.StatusPreconditionFailed, "RevisionId is %s, not %.80q", current["RevisionId"], revision)
		case codeHash != "" && codeHash != current["CodeSha256"]:
			return Edit{}, newParameterError("CodeSha256 is %q, not %.80q", current["CodeSha256"], codeHash)
		}
		return Edit{Labels: &wire.LabelChange{PublishedManifest: state.Versions[0].Manifest}}, nil
	})
	if err != nil {
		return nil, err
	}
	return c.describePublished(outcome)
}

func (c *call) listVersions() (any, error) {
	state, err := c.loadState()
	if err != nil {
		return nil, err
	}
	latest, err := c.describeConfiguration(state.Versions[0], api.LatestQualifier, api.LatestQualifier)
	configurations := []document{latest}
	for _, number := range slices.Sorted(maps.Keys(state.Labels.GetPublishedManifests())) {
		text := strconv.FormatUint(number, 10)
		if version, findErr := state.findVersion(text); findErr == nil && err == nil {
			var configuration document
			configuration, err = c.describeConfiguration(version, text, text)
			configurations = append(configurations, configuration)
		}
	}
	return document{"Versions": configurations}, err
}

func (s functionState) describeAlias(alias string) document {
	return s.formatAlias(alias, s.routing.Aliases[alias], s.Labels.GetValues()[aliasLabelPrefix+alias])
}

func (s functionState) formatAlias(alias string, manifest []byte, description string) document {
	return document{"Name": alias, "AliasArn": formatARN(s.Versions[0].Function, alias), "FunctionVersion": s.getNumber(manifest), "Description": description}
}

func (s functionState) checkAliasExists(alias string) error {
	if s.routing.GetAliases()[alias] == nil {
		return problem.New(http.StatusNotFound, "Alias not found: %.250s", formatARN(s.Versions[0].Function, alias))
	}
	return nil
}

func (c *call) listAliases() (any, error) {
	state, err := c.loadState()
	aliases := []document{}
	for _, alias := range slices.Sorted(maps.Keys(state.routing.GetAliases())) {
		description := state.describeAlias(alias)
		if number := c.r.URL.Query().Get("FunctionVersion"); number == "" || number == description["FunctionVersion"] {
			aliases = append(aliases, description)
		}
	}
	return document{"Aliases": aliases}, err
}

func (c *call) getAlias() (any, error) {
	state, err := c.loadState()
	if err != nil {
		return nil, err
	} else if err := state.checkAliasExists(c.r.PathValue("alias")); err != nil {
		return nil, err
	}
	return state.describeAlias(c.r.PathValue("alias")), nil
}

func (c *call) createAlias() (any, error) {
	var alias string
	if err := c.fields.take(map[string]any{"Name": &alias}); err != nil {
		return nil, err
	}
	if err := api.ValidateAlias(alias); err != nil || isVersionNumber(alias) {
		return nil, newParameterError("Name %.80q must be 1 to 63 letters, digits, hyphens or underscores, and no number", alias)
	}
	return c.setAlias(alias, true)
}

func (c *call) updateAlias() (any, error) { return c.setAlias(c.r.PathValue("alias"), false) }

func (c *call) setAlias(alias string, isCreation bool) (any, error) {
	var number string
	var description *string
	if err := c.fields.takeAll(map[string]any{"FunctionVersion": &number, "Description": &description}); err != nil {
		return nil, err
	} else if number == api.LatestQualifier {
		return nil, newParameterError("an alias cannot follow %s; publish a version, or invoke the function without a qualifier", number)
	} else if isCreation && number == "" {
		return nil, newParameterError("FunctionVersion is missing")
	}
	var preseededManifest []byte
	return c.editFunction(func(state functionState) (Edit, error) {
		absenceErr := state.checkAliasExists(alias)
		if !isCreation && absenceErr != nil {
			return Edit{}, absenceErr
		}
		version, err := state.findVersion(cmp.Or(number, alias))
		if err != nil {
			return Edit{}, err
		}
		edit, text := Edit{Routing: newAliasChange(alias, version.Manifest)}, state.Labels.GetValues()[aliasLabelPrefix+alias]
		if description != nil || isCreation {
			text = *cmp.Or(description, new(""))
			edit.Labels = &wire.LabelChange{Set: map[string]string{aliasLabelPrefix + alias: text}}
		}
		edit.Answer = state.formatAlias(alias, version.Manifest, text).encode()
		if isCreation {
			edit.Labels.Removed = []string{urlLabelPrefix + alias} // The native API deletes an alias without its labels.
			if absenceErr == nil {
				return edit, problem.New(http.StatusConflict, "Alias already exists: %s", formatARN(c.function, alias))
			}
		}
		if !bytes.Equal(version.Manifest, preseededManifest) { // Repeating this wait could make every plan stale.
			c.Deployer.PreseedVersion(c.ctx, version)
			preseededManifest = version.Manifest
		}
		return edit, nil
	})
}

func newAliasChange(alias string, manifest []byte) *wire.RoutingChange {
	return &wire.RoutingChange{Kind: &wire.RoutingChange_SetAlias_{SetAlias: &wire.RoutingChange_SetAlias{Alias: alias, Manifest: manifest}}}
}

func (c *call) deleteAlias() (any, error) {
	alias := c.r.PathValue("alias")
	if err := api.ValidateAlias(alias); err != nil {
		return nil, newParameterError("%v", err)
	}
	return c.editFunction(func(functionState) (Edit, error) {
		return Edit{Routing: newAliasChange(alias, nil), Labels: &wire.LabelChange{Removed: []string{aliasLabelPrefix + alias, urlLabelPrefix + alias}}}, nil
	})
}
