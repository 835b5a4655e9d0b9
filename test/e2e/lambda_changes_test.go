package e2e

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var shopName = aws.String("shop")

func (c *testCluster) newAdministratorSDK(httpClient lambda.HTTPClient) *lambda.Client {
	return c.newManagementClient(c.ClientConfig().Token, httpClient)
}

func readReleaseZip(t *testing.T, code string) []byte {
	content, err := os.ReadFile(writeReleaseZip(t, code))
	require.NoError(t, err)
	return content
}

// createShop publishes a function that answers with code.
func (c *testCluster) createShop(t *testing.T, code string) {
	_, err := c.newAdministratorSDK(http.DefaultClient).CreateFunction(t.Context(), &lambda.CreateFunctionInput{
		FunctionName: shopName, Role: aws.String("ignored"), Runtime: "python3.13", Handler: aws.String("app.handler"),
		Code: &types.FunctionCode{ZipFile: readReleaseZip(t, code)}, Publish: true,
	})
	require.NoError(t, err)
}

// updateShop returns the number that it has published.
func (c *testCluster) updateShop(t *testing.T, code string) string {
	updated, err := c.newAdministratorSDK(http.DefaultClient).UpdateFunctionCode(t.Context(),
		&lambda.UpdateFunctionCodeInput{FunctionName: shopName, ZipFile: readReleaseZip(t, code), Publish: true})
	require.NoError(t, err)
	return *updated.Version
}

// repeatingClient returns the response to a second copy of each request, which it sends after between.
type repeatingClient struct{ between func() }

func (c repeatingClient) Do(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	send := func() (*http.Response, error) {
		try := request.Clone(request.Context())
		try.Body = io.NopCloser(bytes.NewReader(body))
		return http.DefaultClient.Do(try)
	}
	response, err := send()
	if err != nil || response.StatusCode >= http.StatusInternalServerError {
		return response, err
	}
	_ = response.Body.Close()
	c.between()
	return send()
}

func TestManagementRequestIsOneChange(t *testing.T) {
	c, ctx := startManagedCluster(t), t.Context()
	sdk := c.newAdministratorSDK(http.DefaultClient)
	c.createShop(t, "a")

	t.Run("publications during a build do not refuse its own", func(t *testing.T) {
		building, stop := context.WithCancel(ctx)
		var publisher sync.WaitGroup
		defer publisher.Wait()
		defer stop()
		publisher.Go(func() {
			for building.Err() == nil {
				_, _ = sdk.PublishVersion(building, &lambda.PublishVersionInput{FunctionName: shopName})
			}
		})
		assert.Equal(t, "2", c.updateShop(t, "b"))
	})
	t.Run("a repeat gets the first answer after later changes", func(t *testing.T) {
		published, err := c.newAdministratorSDK(repeatingClient{sync.OnceFunc(func() { c.updateShop(t, "c") })}).PublishVersion(ctx, &lambda.PublishVersionInput{FunctionName: shopName})
		require.NoError(t, err)
		assert.Equal(t, "2", *published.Version)
		updated, err := c.newAdministratorSDK(repeatingClient{sync.OnceFunc(func() { c.updateShop(t, "e") })}).UpdateFunctionCode(ctx,
			&lambda.UpdateFunctionCodeInput{FunctionName: shopName, ZipFile: readReleaseZip(t, "d"), Publish: true})
		require.NoError(t, err)
		assert.Equal(t, "4", *updated.Version)
		_, err = c.newAdministratorSDK(repeatingClient{func() {}}).UpdateFunctionConfiguration(ctx, &lambda.UpdateFunctionConfigurationInput{FunctionName: shopName, RevisionId: updated.RevisionId})
		assert.ErrorContains(t, err, "PreconditionFailedException")
	})
	t.Run("all URLs of a function report the CORS settings that it has", func(t *testing.T) {
		cors := &types.Cors{AllowOrigins: []string{"https://Shop.test:443"}, MaxAge: aws.Int32(60)}
		creation := lambda.CreateFunctionUrlConfigInput{FunctionName: shopName, AuthType: types.FunctionUrlAuthTypeNone, Cors: cors}
		_, err := sdk.CreateFunctionUrlConfig(ctx, &creation)
		require.NoError(t, err)
		_, err = sdk.CreateAlias(ctx, &lambda.CreateAliasInput{FunctionName: shopName, Name: aws.String("preview"), FunctionVersion: aws.String("5")})
		require.NoError(t, err)
		requireCORS := func(qualifier *string, expectedOrigin string) *types.Cors {
			t.Helper()
			config, err := sdk.GetFunctionUrlConfig(ctx, &lambda.GetFunctionUrlConfigInput{FunctionName: shopName, Qualifier: qualifier})
			require.NoError(t, err)
			require.Equal(t, []string{expectedOrigin}, config.Cors.AllowOrigins)
			return config.Cors
		}
		creation.Qualifier, creation.Cors = aws.String("preview"), &types.Cors{AllowOrigins: []string{"https://preview.test"}}
		_, err = sdk.CreateFunctionUrlConfig(ctx, &creation)
		require.ErrorContains(t, err, "share its Cors")
		creation.Cors = nil
		_, err = sdk.CreateFunctionUrlConfig(ctx, &creation)
		require.NoError(t, err)
		requireCORS(creation.Qualifier, "https://shop.test")
		assert.Equal(t, cors, requireCORS(nil, cors.AllowOrigins[0]))
		c.updateConfig(t, "shop", map[string]any{"cors_origins": []string{"https://new.test"}})
		requireCORS(nil, "https://new.test")

		// OpenTofu removes its block this way, and plans a change for as long as it gets the empty object back.
		_, err = sdk.UpdateFunctionUrlConfig(ctx, &lambda.UpdateFunctionUrlConfigInput{FunctionName: shopName, Cors: &types.Cors{}})
		require.NoError(t, err)
		config, err := sdk.GetFunctionUrlConfig(ctx, &lambda.GetFunctionUrlConfigInput{FunctionName: shopName})
		require.NoError(t, err)
		assert.Nil(t, config.Cors)
	})
	t.Run("the limit of tags counts those of earlier requests", func(t *testing.T) {
		addTags := func(firstIndex, count int) error {
			tags := map[string]string{}
			for index := range count {
				tags[strconv.Itoa(firstIndex+index)] = "a"
			}
			_, err := sdk.TagResource(ctx, &lambda.TagResourceInput{Resource: aws.String(shopARN), Tags: tags})
			return err
		}
		require.NoError(t, addTags(0, 30))
		require.ErrorContains(t, addTags(30, 21), "would have 51 tags")
		require.NoError(t, addTags(20, 30))
	})
	t.Run("the URL of an alias can be created again after the command has closed it", func(t *testing.T) {
		c.updateConfig(t, "shop", map[string]any{"url": nil, "cors_origins": nil})
		for _, qualifier := range []*string{nil, aws.String("preview")} {
			_, err := sdk.CreateFunctionUrlConfig(ctx, &lambda.CreateFunctionUrlConfigInput{FunctionName: shopName, Qualifier: qualifier, AuthType: types.FunctionUrlAuthTypeNone})
			require.NoError(t, err)
		}
	})
	t.Run("a version gets no URL, because that would serve nothing", func(t *testing.T) {
		_, err := sdk.CreateFunctionUrlConfig(ctx, &lambda.CreateFunctionUrlConfigInput{FunctionName: shopName, Qualifier: aws.String("5"), AuthType: types.FunctionUrlAuthTypeNone})
		require.ErrorContains(t, err, "create an alias")
	})
	t.Run("a creation does not open a URL that needs a token", func(t *testing.T) {
		c.updateConfig(t, "shop", map[string]any{"url": "token"})
		_, err := sdk.CreateFunctionUrlConfig(ctx, &lambda.CreateFunctionUrlConfigInput{FunctionName: shopName, AuthType: types.FunctionUrlAuthTypeNone})
		require.ErrorContains(t, err, "ResourceConflictException")
		urlRequest{method: http.MethodGet, url: c.ClientConfig().Endpoints[0] + "/fn/shop/"}.expect(t, http.StatusUnauthorized)
	})
	t.Run("a repeat of a native change of routing outlasts the function", func(t *testing.T) {
		version, headers := c.listVersionIDs(t, "shop")[1], map[string]http.Header{}
		for _, request := range []string{`POST /v1/functions/shop/promote {"percent":5,"version":"` + version + `"}`, `PUT /v1/functions/shop/aliases/beta {"version":"` + version + `"}`} {
			headers[request] = c.beginChange(t, c.ClientConfig().Token)
			c.requireStatus(t, http.StatusOK, headers[request], request)
		}
		require.NoError(t, c.client.DeleteFunction(newContext(t), "shop"))
		for request, header := range headers {
			assert.Contains(t, c.requireStatus(t, http.StatusOK, header, request), version)
			c.requireStatus(t, http.StatusNotFound, nil, request)
		}
	})
}

func TestInvocationOfAPublishedVersion(t *testing.T) {
	c, ctx := startManagedCluster(t), t.Context()
	sdk := c.newAdministratorSDK(http.DefaultClient)
	invoke := func(qualifier string, name *string, invocationType types.InvocationType) (*lambda.InvokeOutput, error) {
		return sdk.Invoke(ctx, &lambda.InvokeInput{FunctionName: shopName, Qualifier: &qualifier, DurableExecutionName: name, InvocationType: invocationType},
			func(options *lambda.Options) { options.RetryMaxAttempts = sdkMaxAttempts })
	}
	c.createShop(t, "a")
	first, err := invoke("1", aws.String("order"), "")
	require.NoError(t, err)
	assert.Equal(t, "1", *first.ExecutedVersion)

	for index := range 5 { // That many versions are retained.
		c.updateShop(t, strconv.Itoa(index))
	}
	repeat, err := invoke("1", aws.String("order"), "")
	require.NoError(t, err)
	assert.Equal(t, `"a"`, string(repeat.Payload))
	_, err = invoke("1", aws.String("next-order"), "")
	assert.ErrorContains(t, err, "ResourceNotFoundException")

	_, err = invoke("live", nil, types.InvocationTypeDryRun)
	assert.ErrorContains(t, err, "ResourceNotFoundException")
	_, err = sdk.CreateAlias(ctx, &lambda.CreateAliasInput{FunctionName: shopName, Name: aws.String("live"), FunctionVersion: aws.String("6")})
	require.NoError(t, err)
	_, err = invoke("live", nil, types.InvocationTypeDryRun)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) { // A result does not wait long for the catalog.
		output, err := invoke("live", nil, "")
		require.NoError(t, err)
		require.Equal(t, "6", *output.ExecutedVersion)
	}, waitTimeout, pollInterval)
}

func TestRenameOfAHandlerGetsARemedyThatWorks(t *testing.T) {
	c, ctx := startManagedCluster(t), t.Context()
	sdk := c.newAdministratorSDK(http.DefaultClient)
	c.createShop(t, "a")
	updateCode := func(paths ...string) error {
		files := map[string]string{}
		for _, path := range paths {
			files[path] = "def handler(event, context): return __name__"
		}
		content, err := os.ReadFile(newZipDeployment(t, "", "", files, nil).Path)
		require.NoError(t, err)
		_, err = sdk.UpdateFunctionCode(ctx, &lambda.UpdateFunctionCodeInput{FunctionName: shopName, ZipFile: content})
		return err
	}
	updateHandler := func() error {
		_, err := sdk.UpdateFunctionConfiguration(ctx, &lambda.UpdateFunctionConfigurationInput{FunctionName: shopName, Handler: aws.String("main.handler")})
		return err
	}
	assert.ErrorContains(t, updateHandler(), "both the old handler and the new one")
	assert.ErrorContains(t, updateCode("main.py"), "both the old handler and the new one")
	require.NoError(t, errors.Join(updateCode("app.py", "main.py"), updateHandler(), updateCode("main.py")))
	assert.Equal(t, `"main"`, string(c.invoke(t, "shop", "", "{}").Body))
}

func TestHandlerGetsTheNumberOfTheVersionThatItCalled(t *testing.T) {
	c := startManagedCluster(t)
	c.createShop(t, "a")
	_, err := c.newAdministratorSDK(http.DefaultClient).CreateAlias(t.Context(), &lambda.CreateAliasInput{FunctionName: shopName, Name: aws.String("live"), FunctionVersion: aws.String("1")})
	require.NoError(t, err)
	caller := newPythonDeployment(t, "caller", `import os, urllib.error, urllib.request
def handler(event, context):
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/%s/invocations" % event["name"]
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, b"{}", {"X-Amz-Invocation-Type": event["type"]}))
    except urllib.error.HTTPError as error:
        return error.code
    return response.headers.get("X-Amz-Executed-Version", response.status)`)
	caller.AllowInvoke = []string{"shop"}
	c.deploy(t, caller)
	call := func(name, invocationType string) string {
		invocation := c.invoke(t, "caller", "", `{"name": "`+name+`", "type": "`+invocationType+`"}`)
		require.Empty(t, invocation.FunctionError, "%s", invocation.Body)
		return string(invocation.Body)
	}
	require.Equal(t, []string{"204", "404"}, []string{call("shop:live", "DryRun"), call("shop:missing", "DryRun")})
	startTime := time.Now()
	executedVersion := call("shop:live", "RequestResponse")
	// The first results of a version wait only a second for the catalog, so only a slower one may lack the number.
	isWaitOver := time.Since(startTime) >= time.Second
	for isWaitOver && executedVersion != `"1"` && time.Since(startTime) < time.Minute {
		executedVersion = call("shop:live", "RequestResponse")
	}
	require.Equal(t, `"1"`, executedVersion)
	require.Equal(t, `"$LATEST"`, call("shop", "RequestResponse"))
}
