package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestScopedTokens(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	gateways := cluster.ClientConfig().Endpoints
	tokens := map[string]api.Token{}
	for _, function := range []string{"own", "other"} {
		cluster.deployWeb(t, function, api.URLToken)
		cluster.invoke(t, function, "saved", "{}")
	}
	for _, scope := range []string{api.ScopeLogs, api.ScopeDeploy, api.ScopeInvoke} {
		tokens[scope] = decodeJSON[api.Token](t, runCommand(t, cluster.newCommand(t, "token", "create", "--function", "own", "--scope", scope, "--json")))
	}
	expect := func(expectedStatus int, token api.Token, request string) {
		t.Helper()
		method, path, _ := strings.Cut(request, " ")
		for _, gateway := range gateways {
			urlRequest{method, gateway + path, "{}", newHeader("Authorization", "Bearer "+token.Secret)}.expect(t, expectedStatus)
		}
	}
	for request, requiredScope := range map[string]string{
		"POST /v1/functions/NAME/invocations?wait=1m": api.ScopeInvoke, "GET /v1/functions/NAME/invocations/saved": api.ScopeInvoke,
		"GET /fn/NAME/": api.ScopeInvoke, "GET /v1/functions/NAME/invocations/saved/logs": api.ScopeLogs, "GET /v1/functions/NAME/versions": api.ScopeDeploy,
		"DELETE /v1/functions/NAME": "", "GET /v1/functions": "", "GET /v1/tokens": "", "POST /v1/tokens": "", "GET /v1/backup": "", "GET /v1/status": "",
	} {
		for scope, token := range tokens {
			expect(map[bool]int{true: 200, false: 403}[scope == requiredScope], token, strings.Replace(request, "NAME", "own", 1))
			expect(403, token, strings.Replace(request, "NAME", "other", 1))
		}
	}
	for _, request := range []string{"PATCH /v1/functions/other", "POST /v1/functions/other/versions", "POST /v1/functions/other/rollback", "POST /2015-03-31/functions/other/invocations",
		"GET /v1/functions/other/invocations/saved/event", "POST /v1/functions/other/invocations/saved/replay"} {
		expect(403, tokens[api.ScopeDeploy], request)
		expect(403, tokens[api.ScopeInvoke], request)
	}
	allowCalls := func(arguments ...string) string {
		command := cluster.newCommand(t, append(arguments, "--allow-invoke", "own", "--allow-invoke", "other")...)
		command.Env = append(command.Env, "BURST_TOKEN="+tokens[api.ScopeDeploy].Secret)
		output, _ := command.CombinedOutput()
		return string(output)
	}
	require.Contains(t, allowCalls("update", "own"), `not valid for function "other"`)
	source := writeFiles(t, map[string]string{"app.py": "def handler(event, context): pass"})
	require.Contains(t, allowCalls("deploy", "own", source, "--runtime", "python", "--handler", "app.handler"), `not valid for function "other"`)
	runCommand(t, cluster.newCommand(t, "update", "own", "--allow-invoke", "other"))
	update := cluster.newCommand(t, "update", "own", "--env", "A=1")
	update.Env = append(update.Env, "BURST_TOKEN="+tokens[api.ScopeDeploy].Secret)
	require.Contains(t, runCommand(t, update), "added   env.A")
	runCommand(t, cluster.newCommand(t, "update", "own", "--allow-invoke", ""))
	rollback := `{"expected_version": "` + cluster.listVersionIDs(t, "own")[0] + `"}`
	for _, gateway := range gateways {
		urlRequest{"POST", gateway + "/v1/functions/own/rollback", rollback, newHeader("Authorization", "Bearer "+tokens[api.ScopeDeploy].Secret)}.expect(t, 403)
	}

	invokeWithSDK := func(token api.Token, function string, logType types.LogType) error {
		_, err := lambda.New(lambda.Options{
			BaseEndpoint: &gateways[0], Region: "us-east-1", RetryMaxAttempts: sdkMaxAttempts,
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: "burst", SecretAccessKey: token.Secret}, nil
			}),
		}).Invoke(newContext(t), &lambda.InvokeInput{FunctionName: &function, LogType: logType})
		return err
	}
	revoked := tokens[api.ScopeInvoke]
	require.NoError(t, invokeWithSDK(revoked, "own", types.LogTypeNone))
	require.ErrorContains(t, invokeWithSDK(revoked, "own", types.LogTypeTail), "AccessDeniedException")
	require.ErrorContains(t, invokeWithSDK(revoked, "other", types.LogTypeNone), "InvalidSignatureException")
	require.ErrorContains(t, invokeWithSDK(tokens[api.ScopeLogs], "own", types.LogTypeTail), "AccessDeniedException")

	listing := runCommand(t, cluster.newCommand(t, "token", "list", "--json"))
	require.Len(t, decodeJSON[[]api.Token](t, listing), 3)
	require.NotContains(t, listing, "burst_")

	// One gateway does not receive the revocation until it has been acknowledged.
	paused := cluster.NodeNames("gateway")[0]
	require.NoError(t, cluster.Pause(t.Context(), paused))
	revoke := cluster.newCommand(t, "token", "revoke", fmt.Sprint(revoked.ID))
	revoke.Env = append(revoke.Env, "BURST_ENDPOINT="+gateways[1])
	runCommand(t, revoke)
	require.NoError(t, cluster.Resume(t.Context(), paused))
	expect(401, revoked, "GET /v1/functions/own/invocations/saved")
	expect(401, revoked, "GET /fn/own/")
	require.ErrorContains(t, invokeWithSDK(revoked, "own", types.LogTypeNone), "InvalidSignatureException")

	for _, name := range cluster.NodeNames("store") {
		require.NoError(t, cluster.Kill(t.Context(), name))
		require.NoError(t, cluster.Restart(t.Context(), name))
	}
	require.NoError(t, cluster.Kill(t.Context(), paused))
	require.NoError(t, cluster.Restart(t.Context(), paused))
	expect(200, tokens[api.ScopeLogs], "GET /v1/functions/own/invocations/saved/logs")
	expect(401, revoked, "GET /fn/own/")
}
