package lambdaapi

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/auth"
)

func splitBody(body string) (otherMembers, content []byte, err error) {
	otherMembers, err = splitZipFile(memorySpool(body), func(source io.Reader) (err error) {
		content, err = io.ReadAll(source)
		return err
	})
	return otherMembers, content, err
}

func TestZipFileIsSplitAsAJSONDecoderReadsIt(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for index := range 300 {
		expected := make([]byte, rand.New(random).IntN(1<<(index%18+1)))
		_, _ = random.Read(expected)
		escapes := [][]string{{}, {"/", `\/`}, {"+", `\u002B`, "=", `\u003d`}, {"A", `\r\nA`}}[index%4]
		layout := []string{
			`{"ZipFile":"CONTENT"}`, `{ "Publish": true, "ZipFile" :
"CONTENT" , "RevisionId": "1" }`,
			`{"Tags": {"ZipFile": "UEs="}, "Description": "\"ZipFile\":\"", "Code": {"ImageUri": "", "ZipFile": "CONTENT"}, "Role": "a"}`,
		}[index%3]
		text := strings.NewReplacer(escapes...).Replace(base64.StdEncoding.EncodeToString(expected))
		otherMembers, content, err := splitBody(strings.Replace(layout, "CONTENT", text, 1))
		require.NoError(t, err)
		require.Equal(t, expected, content)
		require.JSONEq(t, strings.Replace(layout, "CONTENT", "", 1), string(otherMembers))
	}
	for _, body := range []string{``, `[]`, `{"ZipFile": null}`, `{"Code": {"ImageUri": "a"}, "Tags": {"ZipFile": "UEs="}}`} {
		otherMembers, content, err := splitBody(body)
		require.NoError(t, err)
		assert.Equal(t, []string{body, ""}, []string{string(otherMembers), string(content)})
	}
	for _, value := range []string{`"UEs=`, `"UEs"}`, `"UE*="}`, `"UE\"s="}`, `"UE\u0100="}`, `"UEs=\`} {
		_, _, err := splitBody(`{"ZipFile": ` + value)
		assert.ErrorContains(t, err, "no string in base64", value)
	}
}

// spoolingDeployer keeps the test's own body in place of the first spool, and discards a later one.
type spoolingDeployer struct {
	Deployer
	body []byte
}

func (*spoolingDeployer) RunChange(_ http.ResponseWriter, r *http.Request, _ auth.Grant, _ KeyFunc, apply func(context.Context) error) error {
	return apply(r.Context())
}

func (d *spoolingDeployer) SpoolBody(_ http.ResponseWriter, source io.Reader) (Spool, error) {
	_, err := io.Copy(io.Discard, source)
	spool := memorySpool(d.body)
	d.body = nil
	return spool, err
}

func TestRequestWithCodeAllocatesLessThanItsSize(t *testing.T) {
	const bodyBytes = 24 << 20
	for expected, body := range map[string]string{
		"exceed the limit":        `{"Layers": [` + strings.Repeat("{},", bodyBytes/3) + `{}]}`,
		"does not support Layers": `{"ZipFile": "UEsA` + strings.Repeat("A", bodyBytes) + `", "Layers": ["a"]}`,
	} {
		mux, deployer := http.NewServeMux(), &spoolingDeployer{body: []byte(body)}
		Mount(mux, Config{Tokens: auth.Tokens{Admin: []string{"admin"}}, Deployer: deployer})
		request, response := httptest.NewRequest(http.MethodPut, "/2015-03-31/functions/shop/code", bytes.NewReader(deployer.body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer admin")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		mux.ServeHTTP(response, request)
		runtime.ReadMemStats(&after)
		var failure struct{ Message string }
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &failure))
		assert.Contains(t, failure.Message, expected)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(bodyBytes/4))
	}
}
