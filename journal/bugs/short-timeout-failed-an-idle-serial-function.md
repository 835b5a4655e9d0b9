# A short queue timeout failed every request of an idle serial function

**Found by** an independent tester (a model), by reading [the fix that sends all such requests through the queue](arrival-overtook-waiting-requests-at-a-cap-of-one.md). The simulation reproduced it. It was never released.

**How it showed.** With `--max-concurrency 1` and `--queue-timeout 1ms`, each request saved `Platform.QueueTimeout`, although nothing ran or waited.

**Cause.** The timeout counted the request's own commit, its round of watermarks, its permit and its placement.

| Option | Verdict |
| --- | --- |
| Admit directly after a round of watermarks | A second implementation of the order, which is where the first bug was. Not built. |
| Count only the time for which a request is known to wait for another | No shard is told that: a watermark or a permit that is late looks like one that is withheld. |
| Refuse such a timeout at the deploy | ebdd70f1 accepts it, and it worked there. |
| **A least timeout of 250 ms** | Built. It is five times the limit of a decision, which includes such a commit. |

**Test.** `TestShortQueueTimeoutEndsOnlyTheSerialRequestsThatWait`.

**Cost.** With a shorter timeout, a request of a busy serial function waits for 250 ms, and runs if its turn comes by then. A store that needs longer for those steps still ends it.
