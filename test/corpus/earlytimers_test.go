package corpus

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

// Each program starts timeouts of 10 minutes and a timer of 1 s, and then connects, as a database client does. Its handler
// waits for the timer, and returns the timeouts that have expired.
func TestTimersThatArePendingAtAnEarlySnapshotIgnoreItsAge(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]*function{
		"python": python.newInlineFunction(t, ".py", `
import asyncio, os, signal, time
expired, deadline = [], time.monotonic() + 600
signal.signal(signal.SIGALRM, lambda *_: expired.append("alarm"))
signal.alarm(600)
loop = asyncio.new_event_loop()
loop.call_later(600, expired.append, "call_later")
timer = loop.create_task(asyncio.sleep(1))
print("timers started")
connection = loop.run_until_complete(asyncio.wait_for(asyncio.open_connection(*os.environ["ADDRESS"].split(":")), 600))
def handler(event, context):
    loop.run_until_complete(timer)
    return expired + ["monotonic"] * (time.monotonic() > deadline)`),
		"node": node.newInlineFunction(t, ".mjs", `
import { once } from "node:events";
import { writeSync } from "node:fs";
import { connect } from "node:net";
const expired = [], deadline = performance.now() + 600_000, signal = AbortSignal.timeout(600_000);
setTimeout(() => expired.push("setTimeout"), 600_000);
const timer = new Promise((resolve) => setTimeout(resolve, 1000));
writeSync(1, "timers started\n");
const [host, port] = process.env.ADDRESS.split(":");
await once(connect({ host, port, signal, timeout: 600_000 }).on("timeout", () => expired.push("socket")), "connect");
export const handler = () => timer.then(() => performance.now() > deadline ? ["monotonic", ...expired] : expired);`),
	} {
		f.allowAddress(startServer(t, httptest.NewServer))
		deployed := f.deployAs(barrier.Early)
		assert.Equal(t, "timers started\n", string(deployed.Output), "%s must be saved with pending timers", name)
		assert.Equal(t, "[]", deployed.restore().call("0"), name)
		assert.Equal(t, "[]", f.openAgedSnapshot(time.Hour)().call("0"), name)
	}
}
