//go:build awsclients

// These tests need an aws command that sends amz-sdk-invocation-id (2.9.19 does not), boto3 for
// python3, and npm with access to a registry.

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// newAWSCommand returns a command that can use nothing but the fixture's endpoint and these keys.
func newAWSCommand(t *testing.T, secretAccessKey, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newContext(t), name, arguments...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + os.Getenv("HOME"), "LANG=C.UTF-8",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=burst", "AWS_SECRET_ACCESS_KEY=" + secretAccessKey,
		"AWS_REGION=us-east-1", "AWS_DEFAULT_REGION=us-east-1", fmt.Sprint("AWS_MAX_ATTEMPTS=", sdkMaxAttempts),
	}
	return command
}

// newScriptClient runs a script that takes the endpoint, the read timeout in seconds and a
// lambdaCall, and prints a lambdaAnswer.
func (f *lambdaFixture) newScriptClient(interpreter, script string) lambdaClient {
	return func(t *testing.T, secretAccessKey string, call lambdaCall) lambdaAnswer {
		encoded, err := json.Marshal(call)
		require.NoError(t, err)
		command := newAWSCommand(t, secretAccessKey, interpreter, script, f.endpoint, fmt.Sprint(sdkReadTimeout.Seconds()), string(encoded))
		return decodeJSON[lambdaAnswer](t, runCommand(t, command))
	}
}

func TestLambdaAPIWithPythonSDK(t *testing.T) {
	f := startLambdaFixture(t)
	f.checkLambdaClient(t, f.newScriptClient("python3", "testdata/lambda/invoke.py"))
}

func installJavaScriptSDK(t *testing.T) (directory string) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/lambda")))
	install := exec.CommandContext(newContext(t), "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund")
	install.Dir = directory
	runCommand(t, install)
	return directory
}

func TestLambdaAPIWithJavaScriptSDK(t *testing.T) {
	f := startLambdaFixture(t)
	f.checkLambdaClient(t, f.newScriptClient("node", filepath.Join(installJavaScriptSDK(t), "invoke.mjs")))
}

func TestCallsOfTheJavaScriptSDKCompleteOnce(t *testing.T) {
	caller := client.Deployment{Path: installJavaScriptSDK(t)}
	caller.Runtime, caller.Handler = api.RuntimeNodeJS, "caller.handler"
	checkCallsCompleteOnce(t, caller)
}

var cliErrorPattern = regexp.MustCompile(`An error occurred \((\w+)\)`)

func TestLambdaAPIWithAWSCLI(t *testing.T) {
	f := startLambdaFixture(t)
	f.checkLambdaClient(t, func(t *testing.T, secretAccessKey string, call lambdaCall) lambdaAnswer {
		directory := writeFiles(t, map[string]string{"event": call.Payload})
		arguments := []string{
			"lambda", "invoke", "--endpoint-url", f.endpoint, "--cli-read-timeout", fmt.Sprint(sdkReadTimeout.Seconds()),
			"--function-name", call.FunctionName, "--payload", "fileb://" + filepath.Join(directory, "event"),
		}
		for flag, value := range map[string]string{"--invocation-type": call.InvocationType, "--log-type": call.LogType, "--client-context": call.ClientContext} {
			if value != "" {
				arguments = append(arguments, flag, value)
			}
		}
		output, err := newAWSCommand(t, secretAccessKey, "aws", append(arguments, filepath.Join(directory, "result"))...).Output()
		if err != nil {
			var exit *exec.ExitError
			require.ErrorAs(t, err, &exit)
			require.Regexp(t, cliErrorPattern, string(exit.Stderr))
			return lambdaAnswer{ErrorName: cliErrorPattern.FindStringSubmatch(string(exit.Stderr))[1]}
		}
		answer := decodeJSON[lambdaAnswer](t, string(output))
		payload, err := os.ReadFile(filepath.Join(directory, "result"))
		require.NoError(t, err)
		answer.Payload = string(payload)
		return answer
	})
}
