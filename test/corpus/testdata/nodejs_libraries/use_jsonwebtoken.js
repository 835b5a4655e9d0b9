// Signs and verifies tokens with a key pair that was generated before the snapshot.
const { generateKeyPairSync } = require("node:crypto");

const jwt = require("jsonwebtoken");

const { privateKey, publicKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });

exports.handler = async (step) =>
  jwt.verify(jwt.sign({ step }, privateKey, { algorithm: "ES256", noTimestamp: true }), publicKey);
