// Imports nothing, so that `npx eslint@9 .` works without a node_modules directory.
const globals = [
  "AbortController", "AbortSignal", "Buffer", "TextDecoder", "TextEncoder", "URL", "WebAssembly", "clearInterval", "clearTimeout",
  "console", "fetch", "performance", "process", "queueMicrotask", "setImmediate", "setInterval", "setTimeout",
  "structuredClone",
];

const rules = [
  "array-callback-return", "curly", "eqeqeq", "no-const-assign", "no-dupe-class-members", "no-dupe-keys", "no-empty",
  "no-fallthrough", "no-redeclare", "no-self-assign", "no-shadow", "no-throw-literal", "no-undef", "no-unreachable",
  "no-unsafe-finally", "no-unused-private-class-members", "no-unused-vars", "no-useless-catch", "no-var",
  "prefer-const", "use-isnan", "valid-typeof",
];

const declareGlobals = (names) => Object.fromEntries(names.map((name) => [name, "readonly"]));

export default [
  {
    files: ["internal/**/*.{js,mjs}", "test/**/*.{js,mjs}", "examples/**/*.{js,mjs}"],
    languageOptions: { globals: declareGlobals(globals) },
    rules: Object.fromEntries(rules.map((name) => [name, "error"])),
  },
  {
    files: ["internal/{bundle,host}/**/*.js", "test/**/*.js", "examples/**/*.js"],
    languageOptions: { sourceType: "commonjs", globals: { __dirname: "readonly", __filename: "readonly" } },
  },
  {
    files: ["internal/gateway/dashboard/**/*.js"],
    languageOptions: { globals: declareGlobals(["AbortSignal", "URLSearchParams", "addEventListener", "document", "history", "location", "reportError", "sessionStorage"]) },
  },
];
