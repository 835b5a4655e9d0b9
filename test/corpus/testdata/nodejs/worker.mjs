// Exchanges messages and shared memory with a worker that was started before the snapshot.
import { once } from "node:events";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

const shared = workerData ?? new Int32Array(new SharedArrayBuffer(4));
const worker = isMainThread ? new Worker(new URL(import.meta.url), { workerData: shared }) : undefined;

export async function handler(step) {
  worker.postMessage(step);
  const [previous] = await once(worker, "message");
  return [previous, Atomics.load(shared, 0)];
}

if (isMainThread) {
  await handler(100);
} else {
  parentPort.on("message", (step) => parentPort.postMessage(Atomics.add(shared, 0, step)));
}
