"use strict";

const { createServer } = require("node:http");
const { text } = require("node:stream/consumers");

createServer(async (request, response) => response.end(`served ${await text(request)} ${Math.random()}`)).listen(process.env.PORT);
