"use strict";

const { randomUUID } = require("node:crypto");

const express = require("express");

const app = express();
app.post("/events", express.json(), (request, response) => response.send(`served ${JSON.stringify(request.body)} ${randomUUID()}`));
app.listen(process.env.PORT);
