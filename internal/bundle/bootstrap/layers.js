// Checks the layers of a handler or a server.
"use strict";

const fs = require("node:fs");

const { createPlatformError } = require("./errors.js");

/** Lambda searches this directory before nodejs/node_modules, so ignoring it could load another version of a module. */
function rejectVersionedLayer() {
  const directory = `nodejs/node${parseInt(process.versions.node)}/node_modules`;
  if (fs.existsSync(`/opt/${directory}`) && !process.env.NODE_PATH?.includes(`/opt/${directory}`)) {
    throw createPlatformError("Runtime.ImportModuleError", `a layer has ${directory}, which is not searched; move its modules to nodejs/node_modules`);
  }
}

module.exports = { rejectVersionedLayer };
