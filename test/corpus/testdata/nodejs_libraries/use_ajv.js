// Validates YAML with a validator that was generated before the snapshot.
const Ajv = require("ajv");
const yaml = require("js-yaml");

const validate = new Ajv({ allErrors: true }).compile({ type: "array", items: { type: "integer", maximum: 2 } });

exports.handler = async (step) => [validate(yaml.load(`- 1\n- ${step}\n`)), validate.errors];
