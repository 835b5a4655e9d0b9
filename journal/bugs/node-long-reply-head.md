# Long trace headers ended a Node.js process

**Found by** independent testers (models) of the clients and of the guards. A valid client context or trace headers full of `<` or `&` saved
`Runtime.ExitError`.

**Cause.** JSON escapes each to six bytes, so the head of the event's reply exceeded the client's 16 KiB buffer. The client then read zero
bytes, and took that for the end of the connection.

**Fix.** The buffer grows. The gateway's limits on these headers bound it. `TestNodeReceivesAClientContextOfAnyLength` shows it, and
both testers' cases were rerun and pass. It costs nothing for a shorter head.
