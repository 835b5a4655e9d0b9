// Imports nothing, so that `npx eslint@9 .` works without a node_modules directory.
const globals = [
  "AbortController", "Buffer", "TextDecoder", "TextEncoder", "URL", "WebAssembly", "clearInterval", "clearTimeout",
  "console", "fetch", "performance", "process", "queueMicrotask", "setImmediate", "setInterval", "setTimeout",
  "structuredClone",
];

const rules = [
  "array-callback-return", "curly", "eqeqeq", "no-const-assign", "no-dupe-class-members", "no-dupe-keys", "no-empty",
  "no-fallthrough", "no-redeclare", "no-self-assign", "no-shadow", "no-throw-literal", "no-undef", "no-unreachable",
  "no-unsafe-finally", "no-unused-private-class-members", "no-unused-vars", "no-useless-catch", "no-var",
  "prefer-const", "use-isnan", "valid-typeof",
];

export default [
  {
    files: ["internal/bundle/**/*.{js,mjs}", "test/**/*.{js,mjs}", "examples/**/*.{js,mjs}"],
    languageOptions: { globals: Object.fromEntries(globals.map((name) => [name, "readonly"])) },
    rules: Object.fromEntries(rules.map((name) => [name, "error"])),
  },
  {
    files: ["internal/bundle/**/*.js", "test/**/*.js", "examples/**/*.js"],
    languageOptions: { sourceType: "commonjs", globals: { __dirname: "readonly", __filename: "readonly" } },
  },
];
