package lambdaapi

import (
	"cmp"
	"maps"
	"strings"
	"unicode/utf8"

	"github.com/burst-runtime/burst/internal/wire"
)

// This file has the operations on concurrency and tags.

const (
	tagLabelPrefix = "tag/"

	maxTagCount, maxTagKeyLength, maxTagValueLength = 50, 128, 256
)

func (s functionState) describeConcurrency() document {
	limit := s.Versions[0].GetConfig().GetMaxConcurrency()
	if s.routing.GetIsPaused() {
		limit = 0
	} else if limit == 0 {
		return document{}
	}
	return document{"ReservedConcurrentExecutions": limit}
}

func (c *call) getConcurrency() (any, error) {
	state, err := c.loadState()
	if err != nil {
		return nil, err
	}
	return state.describeConcurrency(), nil
}

// putConcurrency takes zero for a pause, which is Lambda's emergency stop.
func (c *call) putConcurrency() (any, error) {
	var count *uint32
	if err := c.fields.takeAll(map[string]any{"ReservedConcurrentExecutions": &count}); err != nil {
		return nil, err
	} else if count == nil {
		return nil, newParameterError("ReservedConcurrentExecutions is missing")
	}
	return document{"ReservedConcurrentExecutions": *count}, c.setConcurrency(*count, *count == 0)
}

func (c *call) deleteConcurrency() (any, error) { return nil, c.setConcurrency(0, false) }

func (c *call) setConcurrency(count uint32, isPaused bool) error {
	if err := c.refuseQualifier(); err != nil {
		return err
	}
	edit := Edit{Routing: &wire.RoutingChange{Kind: &wire.RoutingChange_SetPaused{SetPaused: isPaused}}}
	if !isPaused {
		edit.Controls = map[string]any{"max_concurrency": count, "reserved_concurrency": count}
	}
	_, err := c.commitEdit(func(functionState) (Edit, error) { return edit, nil })
	return err
}

// selectLabels returns the labels that begin with prefix, without it.
func (s functionState) selectLabels(prefix string) map[string]string {
	selected := map[string]string{}
	for label, value := range s.GetLabels().GetValues() {
		if key, hasPrefix := strings.CutPrefix(label, prefix); hasPrefix {
			selected[key] = value
		}
	}
	return selected
}

func (s functionState) listTags() map[string]string { return s.selectLabels(tagLabelPrefix) }

func validateTags(tags map[string]string) error {
	for key, value := range tags {
		if len(tags) > maxTagCount || key == "" || utf8.RuneCountInString(key) > maxTagKeyLength || utf8.RuneCountInString(value) > maxTagValueLength {
			return newParameterError("Tags may have %d entries, with keys of 1 to %d characters and values of at most %d", maxTagCount, maxTagKeyLength, maxTagValueLength)
		}
	}
	return nil
}

func formatTagLabels(tags map[string]string) map[string]string {
	labels := map[string]string{}
	for key, value := range tags {
		labels[tagLabelPrefix+key] = value
	}
	return labels
}

func (c *call) listTags() (any, error) {
	state, err := c.loadState()
	return document{"Tags": state.listTags()}, err
}

func (c *call) addTags() (any, error) {
	var tags map[string]string
	if err := cmp.Or(c.fields.takeAll(map[string]any{"Tags": &tags}), validateTags(tags), c.refuseQualifier()); err != nil {
		return nil, err
	}
	return c.editFunction(func(state functionState) (Edit, error) {
		allTags := state.listTags()
		previousCount := len(allTags)
		if maps.Copy(allTags, tags); len(allTags) > max(previousCount, maxTagCount) {
			return Edit{}, newParameterError("function %q would have %d tags, above the limit of %d", c.function, len(allTags), maxTagCount)
		}
		return Edit{Labels: &wire.LabelChange{Set: formatTagLabels(tags)}}, nil
	})
}

func (c *call) removeTags() (any, error) {
	if err := c.refuseQualifier(); err != nil {
		return nil, err
	}
	change := &wire.LabelChange{}
	for _, key := range c.r.URL.Query()["tagKeys"] {
		change.Removed = append(change.Removed, tagLabelPrefix+strings.ToValidUTF8(key, ""))
	}
	return c.editFunction(func(functionState) (Edit, error) { return Edit{Labels: change}, nil })
}
