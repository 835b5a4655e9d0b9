package auth

import (
	"encoding/base64"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/api"
)

func TestTokenIsFoundInAnyEncodingAndPosition(t *testing.T) {
	encoders := []func(string) string{
		func(text string) string { return text }, url.QueryEscape, url.PathEscape, strconv.Quote,
		func(text string) string { return url.QueryEscape("/login?next=" + url.PathEscape(text)) },
		func(text string) string {
			return "Basic " + base64.StdEncoding.EncodeToString([]byte("user:"+text)) + " "
		},
		func(text string) string { return "." + base64.RawURLEncoding.EncodeToString([]byte(text)) + "." },
	}
	rapid.Check(t, func(t *rapid.T) {
		configured := rapid.StringMatching(`[!-$&-~][ -$&-~]{15,40}[!-$&-~]`).Draw(t, "configured")
		token := rapid.SampledFrom([]string{configured, api.GenerateTokenSecret()}).Draw(t, "token")
		encode := rapid.SampledFrom(encoders).Draw(t, "encoder")
		prefix := rapid.SampledFrom([]string{"", "auth=Bearer%20", "100%; t=", "Root=1;x"}).Draw(t, "prefix")
		suffix := rapid.SampledFrom([]string{"", "&a=%zz", "abc", `";`}).Draw(t, "suffix")
		tokens := Tokens{Admin: []string{"", "another-long-administrator-token"}, Invoke: []string{configured}}
		require.True(t, tokens.ContainsToken(prefix+encode(token)+suffix))
		if !strings.HasSuffix(token, `\`) { // A quoted tab begins with a backslash.
			require.False(t, tokens.ContainsToken(prefix+encode(token[:len(token)-1]+"\t")+suffix))
		}
	})
}

func TestShortTokenMatchesOnlyAWholeWord(t *testing.T) {
	tokens := Tokens{Admin: []string{"test"}}
	require.True(t, tokens.ContainsToken("auth=Bearer%20test;"))
	require.False(t, tokens.ContainsToken("/latest/tests"))
}
