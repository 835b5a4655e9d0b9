//go:build awsclients

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// test/corpus/setup-clients.sh installs OpenTofu and the AWS provider.
func TestOpenTofuManagesAFunction(t *testing.T) {
	c := startManagedCluster(t)
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	prefix, directory := filepath.Join(cacheDirectory, "burst-ci/opentofu"), t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/opentofu")))
	var variables []string
	runTofu := func(arguments ...string) string {
		command := newAWSCommand(t, c.ClientConfig().Token, filepath.Join(prefix, "bin/tofu"), arguments...)
		command.Dir = directory
		command.Env = append(append(command.Env, "TF_CLI_ARGS=-no-color", "TF_INPUT=0", "TF_VAR_endpoint="+c.ClientConfig().Endpoints[0]), variables...)
		return runCommand(t, command)
	}
	runTofu("init", "-plugin-dir", filepath.Join(prefix, "plugins"))
	var url string
	for index, code := range []string{"a", "b"} {
		variables = []string{"TF_VAR_package=" + writeReleaseZip(t, code), fmt.Sprint("TF_VAR_release=", index+1)}
		runTofu("apply", "-auto-approve")
		runTofu("plan", "-detailed-exitcode")
		url = runTofu("output", "-raw", "url")
		origin := fmt.Sprintf("https://release-%d.test", index+1)
		response := urlRequest{method: http.MethodGet, url: url, header: newHeader("Origin", origin)}.expect(t, http.StatusOK)
		assert.Equal(t, []string{fmt.Sprintf(`"%s%d"`, code, index+1), origin}, []string{response.body, response.header.Get("Access-Control-Allow-Origin")})
	}
	runTofu("destroy", "-auto-approve")
	urlRequest{method: http.MethodGet, url: url}.expect(t, http.StatusNotFound)
	functions, err := c.client.ListFunctions(newContext(t))
	require.NoError(t, err)
	assert.Empty(t, functions)
}

func TestAWSCommandManagesAFunction(t *testing.T) {
	c := startManagedCluster(t)
	runAWS := func(line string) string {
		arguments := append([]string{"lambda", "--endpoint-url", c.ClientConfig().Endpoints[0], "--output", "text"}, strings.Fields(line)...)
		return strings.TrimSpace(runCommand(t, newAWSCommand(t, c.ClientConfig().Token, "aws", arguments...)))
	}
	const shop = " --function-name shop "
	assert.Equal(t, "1", runAWS("create-function"+shop+"--role arn:aws:iam::123456789012:role/ignored --runtime python3.13 --handler app.handler "+
		"--publish --query Version --zip-file fileb://"+writeReleaseZip(t, "a")))
	runAWS("create-alias" + shop + "--name live --function-version 1")
	runAWS("update-function-code" + shop + "--zip-file fileb://" + writeReleaseZip(t, "b"))
	runAWS("wait function-updated-v2" + shop)
	assert.Equal(t, []string{`"a"`, `"b"`}, []string{string(c.invoke(t, "shop:live", "", "{}").Body), string(c.invoke(t, "shop", "", "{}").Body)})
	assert.Equal(t, "2", runAWS("publish-version"+shop+"--query Version"))
	assert.Equal(t, "2", runAWS("update-alias"+shop+"--name live --function-version 2 --query FunctionVersion"))
	assert.Equal(t, `"b"`, string(c.invoke(t, "shop:live", "", "{}").Body))
	assert.Equal(t, "shop", runAWS("list-functions --query Functions[].FunctionName"))
	runAWS("delete-function" + shop)
	assert.Empty(t, runAWS("list-functions --query Functions[].FunctionName"))
}
