// Runs before the preloads of NODE_OPTIONS and any other code of the function, in each thread.
"use strict";

const { isMainThread } = require("node:worker_threads");

if (process.env.BURST_PORT && isMainThread) {
  require("./layers.js").rejectVersionedLayer(); // a server has no bootstrap
}

// A subprocess inherits NODE_OPTIONS, and is no part of the snapshot.
const isSaved = process.ppid <= 1 && require("./barriers.js").MODE !== "exec";
if (isSaved && isMainThread) {
  require("./reseed.js").startTracking();
  if (process.env.BURST_PORT) {
    require("./server.js").watchForListening();
  } else if (process.argv[1] !== `${__dirname}/bootstrap.js`) {
    require("./provided.js").watchForPoll();
  }
  require("./barriers.js").setClockObservation(true);
} else if (isSaved) {
  require("./draws.js").trackDraws();
}
