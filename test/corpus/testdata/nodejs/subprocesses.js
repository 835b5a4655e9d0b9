// Starts child processes after one had already run before the snapshot.
const { exec, execFileSync, execSync } = require("node:child_process");
const { promisify } = require("node:util");

const initialOutput = execSync("echo initial", { encoding: "utf8" });

exports.handler = async (step) => {
  const { stdout } = await promisify(exec)(`echo step ${step} | tr a-z A-Z`);
  return [initialOutput, stdout, execFileSync(process.execPath, ["--print", `${step} * 2`], { encoding: "utf8" })];
};
