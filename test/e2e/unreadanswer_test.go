package e2e

import (
	"encoding/json"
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

// sdkSource returns the index in the request ID of each call that reads its answer. idle_count further connections make
// the host announce the end of each connection.
const sdkSource = `
import http.client, json, os, select, socket, struct, uuid

def send_call(action, user_agent, byte_count):
    connection = http.client.HTTPConnection(os.environ["AWS_ENDPOINT_URL_LAMBDA"].removeprefix("http://"))
    headers = {"User-Agent": user_agent, "amz-sdk-invocation-id": str(uuid.uuid4())}
    connection.request("POST", "/2015-03-31/functions/payment/invocations", str(byte_count), headers)
    index = "-"
    if action == "t":  # a timeout with the answer in the socket
        select.select([connection.sock], [], [])
    elif action == "s":  # reads only the status
        connection.getresponse().close()
    else:
        if action == "a":  # aborts its connection after the answer, as Apache's client does
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        index = json.load(connection.getresponse())[-1]
    connection.close()
    return index

def handler(event, context):
    host, port = os.environ["AWS_ENDPOINT_URL_LAMBDA"].removeprefix("http://").split(":")
    results, idle_connections = [], []
    for idle_count, user_agent, byte_count, actions in event:
        while len(idle_connections) < idle_count:
            idle_connections.append(socket.create_connection((host, port)))
        results.append("".join(send_call(action, user_agent, byte_count) for action in actions))
    return results
`

func TestRetryAfterAnUnreadAnswerJoinsItsCall(t *testing.T) {
	var results []string
	require.NoError(t, json.Unmarshal([]byte(invokePaymentCaller(t, sdkSource, `[
		[0, "aws-sdk-js/3.900.0", 1, "trrttr"], [0, "aws-sdk-js/3.900.0", 1000000, "trrttr"], [0, "Boto3/1.40.0 Botocore/1.40.0", 2, "trsstr"],
		[0, "Boto3/1.40.0 Botocore/1.40.0", 20000, "sssr"], [0, "Boto3/1.40.0 Botocore/1.40.0", 1000001, "sssr"],
		[0, "Boto3/1.40.0 Botocore/1.40.0", 10000, "trsstr"], [0, "Boto3/1.40.0 Botocore/1.40.0", 1000002, "trsstr"],
		[0, "aws-sdk-java/2.30.0", 5, "traatr"], [0, "aws-sdk-dotnet-coreclr/3.7.400", 20001, "trsatr"],
		[10, "aws-sdk-js/3.900.0", 3, "trrttr"], [10, "Boto3/1.40.0 Botocore/1.40.0", 4, "trsstr"],
		[10, "Boto3/1.40.0 Botocore/1.40.0", 10001, "trsstr"], [10, "aws-sdk-java/2.30.0", 6, "traatr"]]`)), &results))
	require.Equal(t, []string{
		"-01--2", "-01--2", "-0---3", "---3", "---3", "-0---3", "-0---3", "-012-3", "-0-2-3", "-01--2", "-0---3", "-0---3", "-012-3",
	}, results)
}
