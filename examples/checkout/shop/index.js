// The storefront holds a seat through one function and charges the card through another.
const { InvokeCommand, LambdaClient } = require("@aws-sdk/client-lambda");
const express = require("express");
const serverless = require("serverless-http");

const lambda = new LambdaClient();

async function callFunction(name, event) {
  const response = await lambda.send(new InvokeCommand({ FunctionName: name, Payload: JSON.stringify(event) }));
  const payload = response.Payload.transformToString();
  if (response.FunctionError) {
    throw new Error(`function ${name} failed: ${payload}`);
  }
  return JSON.parse(payload);
}

async function holdSeat(order, seat) {
  const response = await callFunction("checkout-seats", {
    version: "2.0",
    rawPath: `/seats/${seat}/hold`,
    rawQueryString: "",
    headers: { "content-type": "application/json" },
    requestContext: { http: { method: "POST" } },
    body: JSON.stringify({ order }),
  });
  if (response.statusCode !== 200 && response.statusCode !== 409) {
    throw new Error(`the hold of seat ${seat} has status ${response.statusCode}: ${response.body}`);
  }
  return response.statusCode === 200 ? JSON.parse(response.body) : null;
}

const app = express();
app.use((request, response, next) => {
  response.locals.startMs = Date.now();
  next();
});
app.post("/orders", express.json(), async (request, response) => {
  const { order, seat, card, email } = request.body;
  const { startMs } = response.locals;
  const hold = await holdSeat(order, seat);
  const heldMs = Date.now();
  if (!hold) {
    response.status(409).json({ order, startMs, heldMs });
    return;
  }
  const { charge } = await callFunction("checkout-payment", { order, seat, card, email, cents: hold.cents });
  response.status(charge ? 200 : 402).json({ order, charge, startMs, heldMs });
});

module.exports = { app, lambda, handler: serverless(app) };
