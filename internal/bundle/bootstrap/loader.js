// Finds and loads a handler by AWS Lambda's rules.
"use strict";

const fs = require("node:fs");
const { createRequire } = require("node:module");
const path = require("node:path");
const { pathToFileURL } = require("node:url");

const { createPlatformError } = require("./errors.js");
const { rejectVersionedLayer } = require("./layers.js");

const STREAMING = Symbol.for("aws.lambda.runtime.handler.streaming");

/** Defines the awslambda global, so that a module loads although another of its exports streams. */
function defineLambdaGlobal() {
  if (!["1", "true"].includes(process.env.AWS_LAMBDA_NODEJS_NO_GLOBAL_AWSLAMBDA)) {
    globalThis.awslambda = {
      streamifyResponse: (handler) => Object.assign(handler, { [STREAMING]: "response" }),
      HttpResponseStream: class {},
    };
  }
}

/** Reports whether the package.json nearest to directory declares ES modules. */
function isModuleScope(directory) {
  const manifestPath = path.join(directory, "package.json");
  if (fs.existsSync(manifestPath)) {
    return require(manifestPath).type === "module";
  }
  return directory !== path.dirname(directory) && isModuleScope(path.dirname(directory));
}

async function loadModule(taskRoot, moduleName) {
  const requireFromTask = createRequire(path.join(taskRoot, "index.js"));
  const stem = path.resolve(taskRoot, moduleName);
  const isFile = (candidate) => fs.statSync(candidate, { throwIfNoEntry: false })?.isFile();
  const file = [stem, `${stem}.js`, `${stem}.mjs`, `${stem}.cjs`].find(isFile) ?? requireFromTask.resolve(moduleName);
  const isESModule = file.endsWith(".mjs") || (file.endsWith(".js") && isModuleScope(path.dirname(file)));
  try {
    if (!isESModule) {
      return requireFromTask(file); // import() starts the thread pool, which every copy would have to restore
    }
  } catch (error) {
    if (error?.code !== "ERR_REQUIRE_ASYNC_MODULE") {
      throw error;
    }
  }
  return import(pathToFileURL(file).href);
}

/** Returns the function that name, [DIRECTORY/]MODULE.EXPORT[.PROPERTY...], refers to. */
async function loadHandler(taskRoot, name) {
  const [moduleName, ...properties] = path.basename(name).split(".");
  rejectVersionedLayer();
  defineLambdaGlobal();
  let loaded;
  try {
    loaded = await loadModule(taskRoot, path.join(path.dirname(name), moduleName));
  } catch (error) {
    if (error instanceof SyntaxError) {
      throw createPlatformError("Runtime.UserCodeSyntaxError", error);
    }
    if (error?.code === "MODULE_NOT_FOUND" || error?.code === "ERR_MODULE_NOT_FOUND") {
      throw createPlatformError("Runtime.ImportModuleError", error);
    }
    throw error;
  }
  const findHandler = (root) => properties.reduce((owner, property) => owner?.[property], root);
  const handler = findHandler(loaded) ?? findHandler(loaded?.default);
  if (typeof handler !== "function") {
    throw createPlatformError("Runtime.HandlerNotFound", `${name} is not an exported function`);
  }
  if (handler[STREAMING]) {
    const message = `${name} uses awslambda.streamifyResponse, and response streaming is unsupported; return the whole result`;
    throw createPlatformError("Runtime.StreamingUnsupported", message);
  }
  return handler;
}

module.exports = { loadHandler };
