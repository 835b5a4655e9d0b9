// Serves the storefront without a platform, on the listening socket in descriptor 3.
const { NodeHttpHandler } = require("@smithy/node-http-handler");
const { app, lambda } = require("./index.js");

const portByFunction = { "checkout-seats": process.env.SEATS_PORT, "checkout-payment": process.env.PAYMENT_PORT };

// One process serves many orders at once, which the default of 50 sockets would queue.
lambda.config.requestHandler = new NodeHttpHandler({ httpAgent: { keepAlive: true, maxSockets: Infinity } });
lambda.middlewareStack.add(
  (next) => (call) => {
    call.request.port = Number(portByFunction[call.input.FunctionName]);
    return next(call);
  },
  { step: "build" },
);
app.listen({ fd: 3 }).keepAliveTimeout = 0;
