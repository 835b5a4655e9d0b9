# Deleting a function ended the retries of its events

- **Found by** a model that read the code.
- **Symptom:** an accepted `Event` that failed after the deletion saved its first error. The manual promises retries, and that accepted
  invocations finish.
- **Cause:** the retry settings came only from the current version, and there was none.
- **Fix:** they then come from the invocation's own version, as its concurrency cap does.
- **Test:** `TestEventOfADeletedFunctionKeepsItsRetries`.
- **Cost:** to end retries, an operator sets `--async-retries 0`, and deletes the function only after its invocations have finished.
