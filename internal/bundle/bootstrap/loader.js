// Finds and loads a handler by AWS Lambda's rules.
"use strict";

const fs = require("node:fs");
const { createRequire } = require("node:module");
const path = require("node:path");
const { pathToFileURL } = require("node:url");

/** Returns an error that is reported under one of Lambda's Runtime.* types. */
function createPlatformError(name, cause) {
  const error = new Error(String(cause));
  error.name = name;
  error.stack = cause?.stack ?? `${name}: ${cause}`;
  return error;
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
  // import() starts the thread pool, which every copy would have to restore.
  return { exports: isESModule ? await import(pathToFileURL(file).href) : requireFromTask(file) };
}

/** Returns the function that name, [DIRECTORY/]MODULE.EXPORT[.PROPERTY...], refers to. */
async function loadHandler(taskRoot, name) {
  const [moduleName, ...properties] = path.basename(name).split(".");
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
  const handler = properties.reduce((owner, property) => owner?.[property], loaded.exports);
  if (typeof handler !== "function") {
    throw createPlatformError("Runtime.HandlerNotFound", `${name} is not an exported function`);
  }
  return handler;
}

module.exports = { createPlatformError, loadHandler };
