// Does what ../caller/main.go does.
import { InvokeCommand, LambdaClient } from "@aws-sdk/client-lambda";

const client = new LambdaClient();

export async function handler(payloads) {
  const outputs = await Promise.all(payloads.map((payload) => client.send(new InvokeCommand({ FunctionName: "charge", Payload: JSON.stringify(payload) }))));
  const results = outputs.map((output) => JSON.parse(output.Payload.transformToString()));
  await fetch(`${process.env.WITNESS_URL}/caller`, { method: "POST", body: JSON.stringify(results) });
  return results;
}
