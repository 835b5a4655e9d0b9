package lambdaapi

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file has the operations that build nothing: URLs, concurrency and tags.

const (
	// urlLabelPrefix precedes a qualifier, or nothing, in the label that has the Cors of its URL as it was sent.
	urlLabelPrefix = "url/"
	tagLabelPrefix = "tag/"
	authTypeNone   = "NONE"

	maxTagCount, maxTagKeyBytes, maxTagValueBytes = 50, 128, 256
)

// putURL opens the function's one URL, which serves every qualifier. A request for one qualifier alone must therefore open nothing.
func (c *call) putURL() (any, error) {
	authType, encodedCORS := authTypeNone, json.RawMessage(nil)
	var cors fields
	var origins, methods, headers []string
	var allowsCredentials bool
	if err := c.fields.takeAll(map[string]any{"AuthType": &authType, "Cors": &encodedCORS}); err != nil {
		return nil, err
	} else if authType != authTypeNone {
		return nil, newParameterError("burst does not support AuthType = %.40q; `burst update --url token` requires a bearer token", authType)
	}
	state, version, _, err := c.loadQualifiedVersion()
	if err != nil {
		return nil, err
	}
	if c.qualifier != "" && !state.Versions[0].GetConfig().GetUrl().GetIsPublic() {
		return nil, newParameterError("a URL for Qualifier %.80q would also make $LATEST and every alias of function %q public; "+
			"to allow that, first create a URL without a Qualifier", c.qualifier, c.function)
	} else if c.qualifier != "" && !version.GetConfig().GetUrl().GetIsPublic() {
		return nil, newParameterError("the version of Qualifier %.80q has no public URL in its own settings, so its URL would answer 404; "+
			"point the alias at a version that was current while function %q had one", c.qualifier, c.function)
	}
	if c.r.Method == http.MethodPut { // An update may omit AuthType, so it must open nothing.
		if _, err := c.describeURL(state); err != nil {
			return nil, err
		} else if !state.Versions[0].GetConfig().GetUrl().GetIsPublic() {
			return nil, problem.New(http.StatusConflict, "the URL of function %q requires a token; change it with `burst update`", c.function)
		} else if encodedCORS == nil {
			return c.describeURL(state)
		}
	}
	if encodedCORS != nil && json.Unmarshal(encodedCORS, &cors) != nil {
		return nil, newParameterError("Cors must be an object")
	}
	if err := cors.takeAll(map[string]any{
		"AllowOrigins": &origins, "AllowCredentials": &allowsCredentials, "AllowMethods": &methods, "AllowHeaders": &headers, "MaxAge": new(int),
	}); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(slices.Concat(methods, headers), func(name string) bool { return name != "*" }) {
		return nil, newParameterError("burst allows an origin every method and header, so AllowMethods and AllowHeaders must be [\"*\"]")
	}
	if _, err := c.editFunction(Edit{Controls: map[string]any{"url": api.URLPublic, "cors_origins": origins, "cors_credentials": allowsCredentials}}); err != nil {
		return nil, err
	}
	if err := c.changeLabels(&wire.LabelChange{Set: map[string]string{urlLabelPrefix + c.qualifier: string(encodedCORS)}}); err != nil {
		return nil, err
	}
	return c.getURL()
}

func (c *call) getURL() (any, error) {
	state, err := c.loadState()
	if err != nil {
		return nil, err
	}
	return c.describeURL(state)
}

// listURLQualifiers has the empty one whenever the URL is open.
func (s functionState) listURLQualifiers() []string {
	qualifiers := slices.Collect(maps.Keys(s.selectLabels(urlLabelPrefix)))
	if s.Versions[0].GetConfig().GetUrl() == nil {
		return nil
	}
	return append(qualifiers, "")
}

func (c *call) describeURL(state functionState) (document, error) {
	if !slices.Contains(state.listURLQualifiers(), c.qualifier) {
		return nil, problem.New(http.StatusNotFound, "%s has no URL", formatARN(c.function, c.qualifier))
	}
	scheme, current := "http", state.Versions[0]
	if c.r.TLS != nil || c.r.Header.Get("X-Forwarded-Proto") == "https" {
		scheme = "https"
	}
	changedAt := time.UnixMilli(current.CreatedUnixMs).UTC().Format(time.RFC3339)
	description := document{
		"FunctionUrl": scheme + "://" + c.r.Host + api.URLPathPrefix + api.JoinQualifier(c.function, c.qualifier) + "/",
		"FunctionArn": formatARN(c.function, c.qualifier), "AuthType": authTypeNone, "InvokeMode": neutralValues["InvokeMode"][0],
		"CreationTime": changedAt, "LastModifiedTime": changedAt,
	}
	if !current.Config.Url.IsPublic {
		description["AuthType"] = "AWS_IAM" // the only other value of Lambda's model
	}
	if cors := state.Labels.GetValues()[urlLabelPrefix+c.qualifier]; cors != "" {
		description["Cors"] = json.RawMessage(cors)
	}
	return description, nil
}

// deleteURL closes the URL only without a qualifier, and then for all of them.
func (c *call) deleteURL() (any, error) {
	state, err := c.loadState()
	if err != nil {
		return nil, err
	}
	if c.qualifier == "" && state.Versions[0].GetConfig().GetUrl() != nil {
		if _, err := c.editFunction(Edit{Controls: map[string]any{"url": nil, "cors_origins": nil, "cors_credentials": nil}}); err != nil {
			return nil, err
		}
	}
	c.changeCount = 1 // A retry finds the URL closed, and must still give the next change its key.
	return nil, c.changeLabels(&wire.LabelChange{Removed: []string{urlLabelPrefix + c.qualifier}})
}

// addPermission accepts the statements that Lambda needs for a public URL, which burst needs none for.
func (c *call) addPermission() (any, error) {
	var id, action, principal, authType string
	var isForURL bool
	if err := c.fields.takeAll(map[string]any{
		"StatementId": &id, "Action": &action, "Principal": &principal, "FunctionUrlAuthType": &authType, "InvokedViaFunctionUrl": &isForURL,
	}); err != nil {
		return nil, err
	}
	if principal != "*" || authType != authTypeNone && !isForURL {
		return nil, newParameterError("burst has no resource policies apart from a public URL's; give the caller a token with `burst token create`")
	}
	statement, _ := json.Marshal(document{"Sid": id, "Effect": "Allow", "Principal": principal, "Action": action, "Resource": formatARN(c.function, c.qualifier)}) // strings always encode
	_, err := c.loadState()
	return document{"Statement": string(statement)}, err
}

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

// setConcurrency resumes a function only once it has its limit.
func (c *call) setConcurrency(count uint32, isPaused bool) error {
	err := c.refuseQualifier()
	if err == nil && !isPaused {
		_, err = c.editFunction(Edit{Controls: map[string]any{"max_concurrency": count, "reserved_concurrency": count}})
	}
	if err != nil {
		return err
	}
	return c.changeRouting(&wire.RoutingChange{Kind: &wire.RoutingChange_SetPaused{SetPaused: isPaused}})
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
		if len(tags) > maxTagCount || key == "" || len(key) > maxTagKeyBytes || len(value) > maxTagValueBytes {
			return newParameterError("Tags may have %d entries, with keys of 1 to %d bytes and values of at most %d", maxTagCount, maxTagKeyBytes, maxTagValueBytes)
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
	return nil, c.changeLabels(&wire.LabelChange{Set: formatTagLabels(tags)})
}

func (c *call) removeTags() (any, error) {
	if err := c.refuseQualifier(); err != nil {
		return nil, err
	}
	change := &wire.LabelChange{}
	for _, key := range c.r.URL.Query()["tagKeys"] {
		change.Removed = append(change.Removed, tagLabelPrefix+strings.ToValidUTF8(key, ""))
	}
	return nil, c.changeLabels(change)
}
