// Serves and fetches HTTP on the sandbox's own loopback.
const { once } = require("node:events");
const http = require("node:http");

exports.handler = async (step) => {
  const server = http.createServer((request, response) => request.pipe(response)).listen(8000 + step, "127.0.0.1");
  await once(server, "listening");
  const response = await fetch(`http://localhost:${8000 + step}/`, { method: "POST", body: `step ${step}` });
  server.close();
  return response.text();
};
