package lambdaapi

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// A function has one URL setting, which serves every qualifier. The URL of an alias is only a label, so a request for it changes no access.

const (
	// urlLabelPrefix precedes a qualifier, or nothing, in the label that has the Cors of its URL as it was sent.
	urlLabelPrefix = "url/"
	authTypeNone   = "NONE"
)

// corsSettings is the member Cors.
type corsSettings struct {
	// encoded is nil if the member is absent.
	encoded           json.RawMessage
	origins           []string
	allowsCredentials bool
	// isEmpty is set if the member is absent or {}, by which a client removes the settings.
	isEmpty bool
}

func parseCORS(encoded json.RawMessage) (cors corsSettings, err error) {
	var members fields
	var methods, headers []string
	if cors.encoded = encoded; len(encoded) > 0 && json.Unmarshal(encoded, &members) != nil {
		return cors, newParameterError("Cors must be an object")
	}
	cors.isEmpty = len(members) == 0
	err = members.takeAll(map[string]any{
		"AllowOrigins": &cors.origins, "AllowCredentials": &cors.allowsCredentials, "AllowMethods": &methods, "AllowHeaders": &headers, "MaxAge": new(int),
	})
	if err == nil && slices.ContainsFunc(slices.Concat(methods, headers), func(name string) bool { return name != "*" }) {
		err = newParameterError("burst allows an origin every method and header, so AllowMethods and AllowHeaders must be [\"*\"]")
	}
	return cors, err
}

// matches reports whether url allows the same origins, with the same credentials.
func (s corsSettings) matches(url *wire.FunctionURL) bool {
	normalize := func(origins []string) (normalized []string) {
		for _, origin := range origins {
			normalized = append(normalized, api.NormalizeOrigin(origin))
		}
		slices.Sort(normalized)
		return slices.Compact(normalized)
	}
	return s.allowsCredentials == url.CorsCredentials && slices.Equal(normalize(s.origins), normalize(url.CorsOrigins))
}

func (c *call) createURL() (any, error) { return c.setURL(true) }
func (c *call) updateURL() (any, error) { return c.setURL(false) }

func (c *call) setURL(isCreation bool) (any, error) {
	authType, encodedCORS := authTypeNone, json.RawMessage(nil)
	if err := c.fields.takeAll(map[string]any{"AuthType": &authType, "Cors": &encodedCORS}); err != nil {
		return nil, err
	} else if authType != authTypeNone {
		return nil, newParameterError("burst does not support AuthType = %.40q; `burst update --url token` requires a bearer token", authType)
	}
	cors, err := parseCORS(encodedCORS)
	if err != nil {
		return nil, err
	}
	return c.editFunction(func(state functionState) (Edit, error) {
		url, absenceErr := state.getURL(), state.checkURLExists(c.qualifier)
		switch {
		case !isCreation && absenceErr != nil:
			return Edit{}, absenceErr
		case url != nil && !url.IsPublic && absenceErr == nil:
			return Edit{}, problem.New(http.StatusConflict, "the URL of function %q exists, and requires a token; change it with `burst update`", c.function)
		case !isCreation && cors.encoded == nil:
			return Edit{Answer: c.describeURL(state, url, state.getCORSLabel(c.qualifier)).encode()}, nil
		}
		edit := Edit{Labels: &wire.LabelChange{Set: map[string]string{urlLabelPrefix + c.qualifier: string(cors.encoded)}}}
		if c.qualifier == "" {
			url = &wire.FunctionURL{IsPublic: true, CorsOrigins: cors.origins, CorsCredentials: cors.allowsCredentials}
			edit.Controls = map[string]any{"url": api.URLPublic, "cors_origins": cors.origins, "cors_credentials": cors.allowsCredentials}
			if isCreation { // The native API closes a URL without removing these.
				edit.Labels.Removed = state.listQualifiedURLLabels()
			}
		} else if err := c.checkAliasURL(state, cors); err != nil {
			return Edit{}, err
		}
		if edit.Answer = c.describeURL(state, url, cors.encoded).encode(); isCreation && absenceErr == nil {
			return edit, problem.New(http.StatusConflict, "%s has a URL already", formatARN(c.function, c.qualifier))
		}
		return edit, nil
	})
}

// checkAliasURL fails unless the function's URL serves c.qualifier as the request describes it.
func (c *call) checkAliasURL(state functionState, cors corsSettings) error {
	version, err := state.findVersion(c.qualifier)
	switch url := state.getURL(); {
	case err != nil:
		return err
	case state.checkAliasExists(c.qualifier) != nil:
		return newParameterError("Qualifier %.80q is a version, whose public URL would answer 404; create an alias of it, and a URL for that", c.qualifier)
	case !url.GetIsPublic():
		return newParameterError("a URL for Qualifier %.80q would also make $LATEST and every alias of function %q public; "+
			"to allow that, first create a URL without a Qualifier", c.qualifier, c.function)
	case !version.GetConfig().GetUrl().GetIsPublic():
		return newParameterError("the version of Qualifier %.80q has no public URL in its own settings, so its URL would answer 404; "+
			"point the alias at a version that was current while function %q had one", c.qualifier, c.function)
	case cors.encoded != nil && !cors.matches(url):
		return newParameterError("all URLs of function %q share its Cors, which has AllowOrigins %q and AllowCredentials %t; "+
			"first give the URL without a Qualifier the same Cors", c.function, url.CorsOrigins, url.CorsCredentials)
	}
	return nil
}

// getURL returns nil if the URL is closed.
func (s functionState) getURL() *wire.FunctionURL { return s.Versions[0].GetConfig().GetUrl() }

func (s functionState) getCORSLabel(qualifier string) json.RawMessage {
	return json.RawMessage(s.Labels.GetValues()[urlLabelPrefix+qualifier])
}

// listQualifiedURLLabels returns the sorted labels of the URLs that have a qualifier.
func (s functionState) listQualifiedURLLabels() (labels []string) {
	for qualifier := range s.selectLabels(urlLabelPrefix) {
		if qualifier != "" {
			labels = append(labels, urlLabelPrefix+qualifier)
		}
	}
	slices.Sort(labels)
	return labels
}

func (s functionState) checkURLExists(qualifier string) error {
	if _, hasLabel := s.Labels.GetValues()[urlLabelPrefix+qualifier]; s.getURL() == nil || qualifier != "" && !hasLabel {
		return problem.New(http.StatusNotFound, "%.250s has no URL", formatARN(s.Versions[0].Function, qualifier))
	}
	return nil
}

func (c *call) getURL() (any, error) {
	state, err := c.loadState()
	if err != nil {
		return nil, err
	} else if err := state.checkURLExists(c.qualifier); err != nil {
		return nil, err
	}
	return c.describeURL(state, state.getURL(), state.getCORSLabel(c.qualifier)), nil
}

// describeURL reports the CORS settings of url. While sentCORS means the same, it reports that text, which Terraform compares with its own.
func (c *call) describeURL(state functionState, url *wire.FunctionURL, sentCORS json.RawMessage) document {
	scheme := "http"
	if c.r.TLS != nil || c.r.Header.Get("X-Forwarded-Proto") == "https" {
		scheme = "https"
	}
	changedAt := time.UnixMilli(state.Versions[0].CreatedUnixMs).UTC().Format(time.RFC3339)
	description := document{
		"FunctionUrl": scheme + "://" + c.r.Host + api.URLPathPrefix + api.JoinQualifier(c.function, c.qualifier) + "/",
		"FunctionArn": formatARN(c.function, c.qualifier), "AuthType": authTypeNone, "InvokeMode": neutralValues["InvokeMode"][0],
		"CreationTime": changedAt, "LastModifiedTime": changedAt,
	}
	if !url.IsPublic {
		description["AuthType"] = "AWS_IAM" // the only other value of Lambda's model
	}
	if sent, err := parseCORS(sentCORS); err == nil && !sent.isEmpty && sent.matches(url) {
		description["Cors"] = sentCORS
	} else if len(url.CorsOrigins) > 0 {
		description["Cors"] = document{"AllowOrigins": url.CorsOrigins, "AllowCredentials": url.CorsCredentials, "AllowMethods": []string{"*"}, "AllowHeaders": []string{"*"}}
	}
	return description
}

// deleteURL closes the URL only without a qualifier, and then for all of them.
func (c *call) deleteURL() (any, error) {
	return c.editFunction(func(state functionState) (Edit, error) {
		edit := Edit{Labels: &wire.LabelChange{Removed: []string{urlLabelPrefix + c.qualifier}}}
		if c.qualifier != "" {
			return edit, nil
		}
		if edit.Labels.Removed = append(edit.Labels.Removed, state.listQualifiedURLLabels()...); state.getURL() != nil {
			edit.Controls = map[string]any{"url": nil, "cors_origins": nil, "cors_credentials": nil}
		}
		return edit, nil
	})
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
	statement := document{"Sid": id, "Effect": "Allow", "Principal": principal, "Action": action, "Resource": formatARN(c.function, c.qualifier)}
	return c.editFunction(func(functionState) (Edit, error) {
		return Edit{Answer: document{"Statement": string(statement.encode())}.encode()}, nil
	})
}
