package e2e

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

const (
	// sdkReadTimeout is shorter than the slow call of checkLambdaClient.
	sdkReadTimeout = 2 * time.Second
	// sdkMaxAttempts is above the SDKs' defaults because a busy machine can cause a 500 at any time.
	sdkMaxAttempts = 20
)

// chargeSource reports each run to the witness before it does anything else.
const chargeSource = `
import os, time, urllib.request

def handler(event, context):
    urllib.request.urlopen(os.environ["WITNESS_URL"] + "/" + context.aws_request_id).close()
    print("charging", event.get("order"))
    time.sleep(event.get("sleep", 0))
    if event.get("raise"):
        raise ValueError("card declined")
    return {"id": context.aws_request_id, "order": event.get("order"), "custom": context.client_context and context.client_context.custom}
`

// idCounter counts occurrences of invocation IDs.
type idCounter struct {
	mu     sync.Mutex
	counts map[string]int
}

func (c *idCounter) add(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	c.counts[id]++
}

func (c *idCounter) get(id string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[id]
}

// lambdaFixture is a cluster with the function "charge", behind a balancer that sends each request
// to the next gateway.
type lambdaFixture struct {
	*testCluster
	endpoint       string
	runs, requests idCounter
}

func startLambdaFixture(t *testing.T) *lambdaFixture {
	f := &lambdaFixture{testCluster: startCluster(t, localcluster.Options{Hosts: 2})}
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { f.runs.add(r.URL.Path[1:]) }))
	t.Cleanup(witness.Close)
	deployment := newPythonDeployment(t, "charge", chargeSource)
	deployment.Env, deployment.AllowEgress = map[string]string{"WITNESS_URL": witness.URL}, []string{witness.Listener.Addr().String()}
	f.deploy(t, deployment)

	var requestCount atomic.Uint64
	gateways := f.ClientConfig().Endpoints
	balancer := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			f.requests.add(r.In.Header.Get("Amz-Sdk-Invocation-Id"))
			gateway, _ := url.Parse(gateways[requestCount.Add(1)%uint64(len(gateways))])
			r.SetURL(gateway)
			r.Out.Host = r.In.Host // the signature covers it
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	})
	t.Cleanup(balancer.Close)
	f.endpoint = balancer.URL
	return f
}

// lambdaCall and lambdaAnswer use the API's field names, so that scripts can pass them through.
type lambdaCall struct {
	FunctionName   string
	InvocationType string `json:",omitempty"`
	LogType        string `json:",omitempty"`
	ClientContext  string `json:",omitempty"`
	Payload        string
}

type lambdaAnswer struct {
	StatusCode                                         int
	ExecutedVersion, FunctionError, LogResult, Payload string
	// ErrorName is set instead if the client raised an error.
	ErrorName string
}

// lambdaClient makes one call with sdkReadTimeout and the SDK's own retries.
type lambdaClient func(t *testing.T, secretAccessKey string, call lambdaCall) lambdaAnswer

type chargeResult struct {
	ID, Order string
	Custom    map[string]string
}

// checkLambdaClient is the behaviour that every AWS client must see.
func (f *lambdaFixture) checkLambdaClient(t *testing.T, send lambdaClient) {
	token := f.ClientConfig().Token
	t.Run("synchronous", func(t *testing.T) {
		answer := send(t, token, lambdaCall{
			FunctionName: "arn:aws:lambda:us-east-1:123456789012:function:charge:$LATEST", Payload: `{"order": "é1"}`, LogType: "Tail",
			ClientContext: base64.StdEncoding.EncodeToString([]byte(`{"custom": {"channel": "web"}}`)),
		})
		require.Equal(t, lambdaAnswer{StatusCode: 200, ExecutedVersion: "$LATEST", LogResult: answer.LogResult, Payload: answer.Payload}, answer)
		result := decodeJSON[chargeResult](t, answer.Payload)
		require.Equal(t, chargeResult{ID: result.ID, Order: "é1", Custom: map[string]string{"channel": "web"}}, result)
		logTail, err := io.ReadAll(base64.NewDecoder(base64.StdEncoding, strings.NewReader(answer.LogResult)))
		require.NoError(t, err)
		require.Contains(t, string(logTail), "charging é1")
	})
	t.Run("function error", func(t *testing.T) {
		answer := send(t, token, lambdaCall{FunctionName: "charge", Payload: `{"raise": true}`})
		require.Equal(t, lambdaAnswer{StatusCode: 200, ExecutedVersion: "$LATEST", FunctionError: "Unhandled", Payload: answer.Payload}, answer)
		require.Equal(t, "ValueError", decodeJSON[struct{ ErrorType string }](t, answer.Payload).ErrorType)
	})
	t.Run("retry after a timeout joins the first run", func(t *testing.T) {
		answer := send(t, token, lambdaCall{FunctionName: "charge", Payload: `{"sleep": 3}`})
		require.Equal(t, 200, answer.StatusCode, answer)
		id := decodeJSON[chargeResult](t, answer.Payload).ID
		require.GreaterOrEqual(t, f.requests.get(id), 2)
		require.Equal(t, 1, f.runs.get(id))
	})
	t.Run("answers without a result", func(t *testing.T) {
		for call, expected := range map[lambdaCall]lambdaAnswer{
			{FunctionName: "charge", InvocationType: "Event", Payload: "{}"}:   {StatusCode: 202},
			{FunctionName: "charge", InvocationType: "DryRun", Payload: "{}"}:  {StatusCode: 204},
			{FunctionName: "missing", InvocationType: "DryRun", Payload: "{}"}: {ErrorName: "ResourceNotFoundException"},
			{FunctionName: "missing", Payload: "{}"}:                           {ErrorName: "ResourceNotFoundException"},
			{FunctionName: "charge", Payload: "{"}:                             {ErrorName: "InvalidRequestContentException"},
		} {
			require.Equal(t, expected, send(t, token, call), call)
		}
		require.Equal(t, lambdaAnswer{ErrorName: "InvalidSignatureException"}, send(t, "wrong", lambdaCall{FunctionName: "charge", Payload: "{}"}))
	})
}

func newGoLambdaClient(endpoint, secretAccessKey string, maxAttempts int) *lambda.Client {
	return lambda.New(lambda.Options{
		Region:       "us-east-1",
		BaseEndpoint: &endpoint,
		HTTPClient:   awshttp.NewBuildableClient().WithTimeout(sdkReadTimeout),
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.MaxBackoff, options.RateLimiter = maxAttempts, 200*time.Millisecond, ratelimit.None
		}),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: "burst", SecretAccessKey: secretAccessKey}, nil
		}),
	})
}

func TestLambdaAPIReportsPlatformErrorsAsLambdaDoes(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	deployment := newPythonDeployment(t, "failing", `
import os, time

def handler(event, context):
    time.sleep(event.get("sleep", 0))
    if event.get("exit"):
        os._exit(event["exit"])
    return "x" * event["bytes"]
`)
	deployment.TimeoutMs = 3000
	c.deploy(t, deployment)
	for event, expected := range map[string]string{
		`{"sleep": 600}`:     `{"errorType": "Sandbox.Timedout", "errorMessage": "RequestId: ID Error: Task timed out after 3.00 seconds"}`,
		`{"exit": 3}`:        `{"errorType": "Runtime.ExitError", "errorMessage": "RequestId: ID Error: Runtime exited with error: exit status 3"}`,
		`{"bytes": 7000000}`: `{"errorType": "Function.ResponseSizeTooLarge", "errorMessage": "Response payload size exceeded maximum allowed payload size (6291556 bytes)."}`,
	} {
		config := c.ClientConfig()
		output, err := newGoLambdaClient(config.Endpoints[0], config.Token, sdkMaxAttempts).Invoke(newContext(t),
			&lambda.InvokeInput{FunctionName: new("failing"), Payload: []byte(event)})
		require.NoError(t, err)
		require.Equal(t, new("Unhandled"), output.FunctionError)
		id, _ := awsmiddleware.GetRequestIDMetadata(output.ResultMetadata)
		require.JSONEq(t, expected, strings.ReplaceAll(string(output.Payload), id, "ID"))
	}
}

func TestLambdaAPIWithGoSDK(t *testing.T) {
	f := startLambdaFixture(t)
	f.checkLambdaClient(t, func(t *testing.T, secretAccessKey string, call lambdaCall) lambdaAnswer {
		output, err := newGoLambdaClient(f.endpoint, secretAccessKey, sdkMaxAttempts).Invoke(newContext(t), &lambda.InvokeInput{
			FunctionName: &call.FunctionName, InvocationType: types.InvocationType(call.InvocationType),
			LogType: types.LogType(call.LogType), ClientContext: &call.ClientContext, Payload: []byte(call.Payload),
		})
		if err != nil {
			var apiError smithy.APIError
			require.ErrorAs(t, err, &apiError)
			return lambdaAnswer{ErrorName: apiError.ErrorCode()}
		}
		return lambdaAnswer{
			StatusCode: int(output.StatusCode), ExecutedVersion: aws.ToString(output.ExecutedVersion),
			FunctionError: aws.ToString(output.FunctionError), LogResult: aws.ToString(output.LogResult), Payload: string(output.Payload),
		}
	})

	t.Run("an execution name is charged once", func(t *testing.T) {
		sdk := newGoLambdaClient(f.endpoint, f.ClientConfig().Token, sdkMaxAttempts)
		charge := func(order string) error {
			_, err := sdk.Invoke(newContext(t), &lambda.InvokeInput{
				FunctionName: new("charge"), DurableExecutionName: new("order-7"), Payload: fmt.Appendf(nil, `{"order": %q}`, order),
			})
			return err
		}
		require.NoError(t, charge("7"))
		require.NoError(t, charge("7"))
		require.ErrorAs(t, charge("8"), new(*types.DurableExecutionAlreadyStartedException))
		require.Equal(t, 1, f.runs.get("order-7"))
	})
}
