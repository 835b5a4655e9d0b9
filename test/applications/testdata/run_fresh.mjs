// Runs app.handler once in a plain process, and writes its result.
import { writeFileSync } from "node:fs";

const { handler } = await import(`${process.cwd()}/app.mjs`);
writeFileSync(process.argv[3], JSON.stringify({ result: await handler(JSON.parse(process.argv[2]), {}) }));
process.exit(0);
