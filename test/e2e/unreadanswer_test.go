package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// oldSDKSource calls like an SDK that sends no invocation ID. For each false in its event, its timeout expires with the answer unread.
const oldSDKSource = `
import http.client, json, os, select

def send_call(reads_answer, byte_count):
    connection = http.client.HTTPConnection(os.environ["AWS_ENDPOINT_URL_LAMBDA"].removeprefix("http://"))
    connection.request("POST", "/2015-03-31/functions/payment/invocations", str(byte_count), {"User-Agent": "aws-sdk-nodejs/2.1693.0"})
    if reads_answer:
        return json.load(connection.getresponse())[-1]
    select.select([connection.sock], [], [])
    connection.close()
    return "-"

def handler(event, context):
    return ["".join(send_call(reads_answer, byte_count) for reads_answer in event) for byte_count in (0, 10_000, 1_000_000)]
`

func invokePaymentCaller(t *testing.T, source, event string) string {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	cluster.deployPython(t, "payment", "def handler(event, context):\n    return ' ' * event + context.aws_request_id\n")
	caller := newPythonDeployment(t, "shop", source)
	caller.AllowInvoke, caller.TimeoutMs = []string{"payment"}, 120_000
	cluster.deploy(t, caller)
	return string(cluster.invoke(t, "shop", "order", event).Body)
}

func TestRetryOfAnSDKWithoutAnInvocationIDKeepsItsRequestID(t *testing.T) {
	result := invokePaymentCaller(t, oldSDKSource, "[false, true, true, false, false, true]")
	require.JSONEq(t, `["-00--0", "-00--0", "-00--0"]`, result, "each digit is the index in a request ID")
}

const lateReaderSource = `
import json, os, urllib.request

def handler(event, context):
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/payment/invocations"
    responses = [urllib.request.urlopen(urllib.request.Request(url, b"6000000", {"User-Agent": "aws-sdk-nodejs/2.1693.0"})) for _ in range(2)]
    return [json.load(response)[-1] + response.headers["X-Amzn-Requestid"][-1] for response in responses]
`

func TestLargeAnswerCanBeReadAfterTheNextIdenticalCall(t *testing.T) {
	require.JSONEq(t, `["00", "01"]`, invokePaymentCaller(t, lateReaderSource, "{}"), "the indexes in the request ID and the invocation ID")
}

const statusReaderSource = `
import json, os, urllib.request

def handler(event, context):
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/payment/invocations"
    for _ in range(3):
        urllib.request.urlopen(url, b"1000000").close()
    return urllib.request.urlopen(url, b"1000000").headers["X-Amzn-Requestid"][-1]
`

func TestIdenticalCallsThatReadOnlyTheStatusAllRun(t *testing.T) {
	require.JSONEq(t, `"3"`, invokePaymentCaller(t, statusReaderSource, "{}"))
}
