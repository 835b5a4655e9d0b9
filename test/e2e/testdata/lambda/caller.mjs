// Does what ../caller/main.go does.
import { InvokeCommand, LambdaClient } from "@aws-sdk/client-lambda";

const client = new LambdaClient();

export async function handler(payloads) {
  const lastCalls = new Map();
  const outputs = await Promise.all(payloads.map((payload) => {
    const Payload = JSON.stringify(payload);
    const call = Promise.resolve(lastCalls.get(Payload)).then(() => client.send(new InvokeCommand({ FunctionName: "charge", Payload })));
    lastCalls.set(Payload, call);
    return call;
  }));
  const results = outputs.map((output) => JSON.parse(output.Payload.transformToString()));
  await fetch(`${process.env.WITNESS_URL}/caller`, { method: "POST", body: JSON.stringify(results) });
  return results;
}
