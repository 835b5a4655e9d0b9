package api

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// URLPathPrefix precedes a function's name in the path of its URL.
const URLPathPrefix = "/fn/"

// Values of FunctionConfig.URL. Normalize replaces URLOff with the empty string, unless there are CORS settings to keep.
const (
	URLOff    = "off"
	URLPublic = "public"
	URLToken  = "token"
)

// MaxCORSOriginCount bounds FunctionConfig.CORSOrigins.
const MaxCORSOriginCount = 32

var originPattern = regexp.MustCompile(`^[a-z][a-z0-9+.-]{0,31}://([a-z0-9_.-]{1,253}|\[[0-9a-f:.]{2,45}\])(:[0-9]{1,5})?$`)

// HasURL reports whether the function's URL serves requests.
func (c FunctionConfig) HasURL() bool { return c.URL == URLPublic || c.URL == URLToken }

// normalizeURL writes origins as a browser sends them.
func (c *FunctionConfig) normalizeURL() error {
	if c.URL == URLOff && len(c.CORSOrigins) == 0 {
		c.URL, c.CORSCredentials = "", false
	}
	switch {
	case c.URL != "" && c.URL != URLOff && !c.HasURL():
		return fmt.Errorf("url %.40q must be public, token or off", c.URL)
	case c.URL == "" && len(c.CORSOrigins) > 0:
		return errors.New("CORS origins need a URL; set url to public or token")
	case len(c.CORSOrigins) > MaxCORSOriginCount:
		return fmt.Errorf("%d CORS origins exceed the limit of %d", len(c.CORSOrigins), MaxCORSOriginCount)
	case c.CORSCredentials && (len(c.CORSOrigins) == 0 || slices.Contains(c.CORSOrigins, "*")):
		return errors.New("CORS credentials need a list of origins without *")
	}
	c.CORSOrigins = slices.Clone(c.CORSOrigins)
	for index, given := range c.CORSOrigins {
		if origin := trimOrigin(given); origin != "*" && !originPattern.MatchString(origin) {
			return fmt.Errorf("CORS origin %.80q must be * or SCHEME://HOST[:PORT]", given)
		}
		c.CORSOrigins[index] = NormalizeOrigin(given)
	}
	return nil
}

func trimOrigin(given string) string { return strings.TrimSuffix(strings.ToLower(given), "/") }

// NormalizeOrigin returns a CORS origin as a browser sends it.
func NormalizeOrigin(given string) string {
	origin := trimOrigin(given)
	for scheme, defaultPort := range map[string]string{"http:": ":80", "https:": ":443"} {
		if strings.HasPrefix(origin, scheme) {
			origin = strings.TrimSuffix(origin, defaultPort)
		}
	}
	return origin
}

// HeaderFunctionURL is "true" in the responses of function URLs, and absent from those of the API.
const HeaderFunctionURL = "Burst-Function-Url"
