const serverlessExpress = require("@codegenie/serverless-express");
const express = require("express");
const serverlessHttp = require("serverless-http");

const app = express();
app.post("/orders/:id", express.urlencoded(), (request, response) => {
  response.status(201).cookie("a", "1").cookie("b", "2", { httpOnly: true }).set("X-Order", request.params.id);
  response.json({ seats: request.query.seat, name: request.body.name, cookie: request.get("Cookie") });
});
app.put("/image", express.raw({ type: "*/*" }), (request, response) => response.type("image/png").send(request.body));
app.get("/old", (request, response) => response.redirect(303, "new"));
// The default 404 handler of Express 5 throws under @codegenie/serverless-express 4, outside a sandbox too.
app.use((request, response) => response.sendStatus(404));

exports.http = serverlessHttp(app, { binary: ["image/*"] });
exports.codegenie = serverlessExpress({ app });
