// Runs the INIT variable at initialization, and each event as the handler's body.
const AsyncFunction = (async () => {}).constructor;
new Function("require", process.env.INIT ?? "")(require);
exports.handler = async (event) => event && new AsyncFunction("require", event)(require);
