// Calls Lambda's Invoke with the JavaScript SDK. Arguments: endpoint, read timeout in seconds, parameters as JSON.
import { InvokeCommand, LambdaClient, LambdaServiceException } from "@aws-sdk/client-lambda";

const [endpoint, readTimeout, parameters] = process.argv.slice(2);
const client = new LambdaClient({
  endpoint,
  requestHandler: { requestTimeout: readTimeout * 1000, throwOnRequestTimeout: true },
});
try {
  const answer = await client.send(new InvokeCommand(JSON.parse(parameters)));
  console.log(JSON.stringify({ ...answer, Payload: answer.Payload?.transformToString() }));
} catch (error) {
  if (!(error instanceof LambdaServiceException)) {
    throw error;
  }
  console.log(JSON.stringify({ ErrorName: error.name }));
}
client.destroy();
