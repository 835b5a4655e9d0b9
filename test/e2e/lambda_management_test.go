package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const shopARN = "arn:aws:lambda:us-east-1:000000000000:function:shop"

// startManagedCluster has the runtime python3.13, whatever this machine's Python is.
func startManagedCluster(t *testing.T) *testCluster {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	_, err := c.client.AddRuntime(newContext(t), "python3.13", client.RuntimeSource{})
	require.NoError(t, err)
	return c
}

// writeReleaseZip returns the path of a package that answers with code and its variable RELEASE.
func writeReleaseZip(t *testing.T, code string) string {
	source := fmt.Sprintf("import os\ndef handler(event, context): return %q + os.environ.get('RELEASE', '')", code)
	return newZipDeployment(t, "", "", map[string]string{"app.py": source}, nil).Path
}

// recordingClient keeps the last request that it has sent.
type recordingClient struct{ last *http.Request }

func (c *recordingClient) Do(request *http.Request) (*http.Response, error) {
	c.last = request.Clone(context.Background())
	return http.DefaultClient.Do(request)
}

func (c *testCluster) newManagementClient(token string, httpClient lambda.HTTPClient) *lambda.Client {
	return lambda.New(lambda.Options{
		Region: "eu-west-1", BaseEndpoint: &c.ClientConfig().Endpoints[0], HTTPClient: httpClient,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: fmt.Sprintf("%x", sha256.Sum256([]byte(token))), SecretAccessKey: token}, nil
		}),
	})
}

func TestLambdaManagementAPI(t *testing.T) {
	c, ctx := startManagedCluster(t), t.Context()
	recorder := &recordingClient{}
	newSDK := func(token string) *lambda.Client { return c.newManagementClient(token, recorder) }
	sdk, name := newSDK(c.ClientConfig().Token), aws.String("shop")
	requireAnswer := func(qualifier, expected string) {
		t.Helper()
		output, err := sdk.Invoke(ctx, &lambda.InvokeInput{FunctionName: name, Qualifier: &qualifier})
		require.NoError(t, err)
		require.Equal(t, `"`+expected+`"`, string(output.Payload))
	}
	creation := lambda.CreateFunctionInput{
		FunctionName: name, Role: aws.String("arn:aws:iam::123456789012:role/ignored"), Runtime: "python3.13", Handler: aws.String("app.handler"),
		Code: &types.FunctionCode{ZipFile: readReleaseZip(t, "a")}, Environment: &types.Environment{Variables: map[string]string{"RELEASE": "1"}}, Publish: true,
	}
	created, err := sdk.CreateFunction(ctx, &creation)
	require.NoError(t, err)
	hash := sha256.Sum256(creation.Code.ZipFile)
	assert.Equal(t, []string{"1", base64.StdEncoding.EncodeToString(hash[:])}, []string{*created.Version, *created.CodeSha256})
	_, err = sdk.CreateFunction(ctx, &creation)
	require.ErrorContains(t, err, "ResourceConflictException")
	_, err = sdk.UpdateFunctionConfiguration(ctx, &lambda.UpdateFunctionConfigurationInput{FunctionName: name, SnapStart: &types.SnapStart{ApplyOn: "Always"}})
	require.ErrorContains(t, err, "SnapStart.ApplyOn")

	t.Run("an update keeps the other settings, and a published version its code", func(t *testing.T) {
		c.updateConfig(t, "shop", map[string]any{"max_concurrency": 7})
		update := lambda.UpdateFunctionCodeInput{FunctionName: name, ZipFile: readReleaseZip(t, "b"), RevisionId: created.RevisionId}
		_, err := sdk.UpdateFunctionCode(ctx, &update)
		require.ErrorContains(t, err, "PreconditionFailedException")
		update.RevisionId = nil
		_, err = sdk.UpdateFunctionCode(ctx, &update)
		require.NoError(t, err)
		requireAnswer("$LATEST", "b1")
		requireAnswer("1", "a1")
		function, err := sdk.GetFunction(ctx, &lambda.GetFunctionInput{FunctionName: name})
		require.NoError(t, err)
		assert.Equal(t, []any{int32(7), *creation.Role}, []any{*function.Concurrency.ReservedConcurrentExecutions, *function.Configuration.Role})
	})
	t.Run("another runtime gets the stored package", func(t *testing.T) {
		_, err := c.client.AddRuntime(ctx, "python3.14", client.RuntimeSource{RuntimeSpec: api.RuntimeSpec{CopyOf: "python3.13"}})
		require.NoError(t, err)
		updated, err := sdk.UpdateFunctionConfiguration(ctx, &lambda.UpdateFunctionConfigurationInput{FunctionName: name, Runtime: "python3.14", Environment: &types.Environment{}})
		require.NoError(t, err)
		assert.EqualValues(t, "python3.14", updated.Runtime)
		requireAnswer("$LATEST", "b")
	})
	t.Run("a concurrency of zero stops the function, and a late retry does not undo a later change", func(t *testing.T) {
		_, err := sdk.DeleteFunctionConcurrency(ctx, &lambda.DeleteFunctionConcurrencyInput{FunctionName: name})
		require.NoError(t, err)
		delayed := recorder.last
		_, err = sdk.PutFunctionConcurrency(ctx, &lambda.PutFunctionConcurrencyInput{FunctionName: name, ReservedConcurrentExecutions: aws.Int32(0)})
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(delayed)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNoContent, response.StatusCode)
		_, err = sdk.Invoke(ctx, &lambda.InvokeInput{FunctionName: name}, func(options *lambda.Options) { options.RetryMaxAttempts = 1 })
		require.ErrorContains(t, err, "TooManyRequestsException")

		_, err = sdk.PutFunctionConcurrency(ctx, &lambda.PutFunctionConcurrencyInput{FunctionName: name, ReservedConcurrentExecutions: aws.Int32(2)})
		require.NoError(t, err)
		requireAnswer("$LATEST", "b")
	})
	t.Run("settings that burst lacks are refused by name", func(t *testing.T) {
		for expected, input := range map[string]lambda.UpdateFunctionConfigurationInput{
			"VpcConfig":        {VpcConfig: &types.VpcConfig{SubnetIds: []string{"subnet-1"}}},
			"Layers":           {Layers: []string{"arn:aws:lambda:us-east-1:123456789012:layer:a:1"}},
			"EphemeralStorage": {EphemeralStorage: &types.EphemeralStorage{Size: aws.Int32(1024)}},
			"no runtime java8": {Runtime: "java8"},
		} {
			input.FunctionName = name
			_, err := sdk.UpdateFunctionConfiguration(ctx, &input)
			assert.ErrorContains(t, err, "InvalidParameterValueException")
			assert.ErrorContains(t, err, expected)
		}
		_, err := sdk.CreateFunctionUrlConfig(ctx, &lambda.CreateFunctionUrlConfigInput{FunctionName: name, AuthType: types.FunctionUrlAuthTypeAwsIam})
		assert.ErrorContains(t, err, "AuthType")
		_, err = sdk.CreateAlias(ctx, &lambda.CreateAliasInput{FunctionName: name, Name: aws.String("public"), FunctionVersion: aws.String("1")})
		require.NoError(t, err)
		_, err = sdk.CreateFunctionUrlConfig(ctx, &lambda.CreateFunctionUrlConfigInput{FunctionName: name, Qualifier: aws.String("public"), AuthType: types.FunctionUrlAuthTypeNone})
		assert.ErrorContains(t, err, "first create a URL without a Qualifier")
		_, err = sdk.CreateFunctionUrlConfig(ctx, &lambda.CreateFunctionUrlConfigInput{FunctionName: name, AuthType: types.FunctionUrlAuthTypeNone})
		require.NoError(t, err)
		_, err = sdk.CreateFunctionUrlConfig(ctx, &lambda.CreateFunctionUrlConfigInput{FunctionName: name, Qualifier: aws.String("public"), AuthType: types.FunctionUrlAuthTypeNone})
		assert.ErrorContains(t, err, "its URL would answer 404")
	})
	t.Run("a request that names one version changes nothing of the whole function", func(t *testing.T) {
		for _, input := range []lambda.DeleteFunctionInput{
			{FunctionName: name, Qualifier: aws.String("$LATEST")}, {FunctionName: aws.String(shopARN + ":$LATEST")},
			{FunctionName: aws.String("shop:$LATEST")}, {FunctionName: name, Qualifier: aws.String("")}, {FunctionName: name, Qualifier: aws.String("1")},
		} {
			_, err := sdk.DeleteFunction(ctx, &input)
			require.ErrorContains(t, err, "InvalidParameterValueException")
		}
		_, err := sdk.UntagResource(ctx, &lambda.UntagResourceInput{Resource: aws.String(shopARN + ":1"), TagKeys: []string{"team"}})
		assert.ErrorContains(t, err, "InvalidParameterValueException")
		requireAnswer("1", "a1")
	})
	t.Run("a token may do what it may in the native API", func(t *testing.T) {
		token, err := c.client.CreateToken(ctx, api.TokenSpec{Functions: []string{"shop"}, Scopes: []string{api.ScopeDeploy}})
		require.NoError(t, err)
		description, err := c.Describe()
		require.NoError(t, err)
		scoped, tags := newSDK(token.Secret), &lambda.TagResourceInput{Resource: aws.String(shopARN), Tags: map[string]string{"team": strings.Repeat("語", 256)}}
		_, err = scoped.TagResource(ctx, tags)
		require.NoError(t, err)
		_, err = scoped.DeleteFunction(ctx, &lambda.DeleteFunctionInput{FunctionName: name})
		assert.ErrorContains(t, err, "AccessDeniedException")
		_, err = scoped.ListFunctions(ctx, &lambda.ListFunctionsInput{})
		assert.ErrorContains(t, err, "InvalidSignatureException")
		for secret, expected := range map[string]string{description.InvokeToken: "AccessDeniedException", "wrong": "InvalidSignatureException"} {
			_, err = newSDK(secret).GetFunction(ctx, &lambda.GetFunctionInput{FunctionName: name})
			assert.ErrorContains(t, err, expected)
			_, err = newSDK(secret).UpdateFunctionCode(ctx, &lambda.UpdateFunctionCodeInput{FunctionName: name, ZipFile: creation.Code.ZipFile})
			assert.ErrorContains(t, err, expected)
		}
	})
}

func TestBootstrapThatNeedsAProgramOutsideItsRuntimeGetsTheRemedy(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	_, err := c.client.AddRuntime(newContext(t), "provided.al2023", client.RuntimeSource{})
	require.NoError(t, err)
	for _, shell := range []string{"sh", "bash"} {
		script := "#!/bin/" + shell + "\nset -eu\nEVENT=$(curl -sS \"http://$AWS_LAMBDA_RUNTIME_API/2018-06-01/runtime/invocation/next\")\n"
		content, err := os.ReadFile(newZipDeployment(t, "", "", map[string]string{"bootstrap": script}, nil).Path)
		require.NoError(t, err)
		_, err = c.newManagementClient(c.ClientConfig().Token, http.DefaultClient).CreateFunction(t.Context(), &lambda.CreateFunctionInput{
			FunctionName: &shell, Role: aws.String("ignored"), Runtime: "provided.al2023", Code: &types.FunctionCode{ZipFile: content},
		})
		require.ErrorContains(t, err, `the runtime has no program "curl": put it in the package`, shell)
	}
}
