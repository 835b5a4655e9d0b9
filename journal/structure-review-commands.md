# Structure review: commands, client and local clusters

## Problem and method

These packages had been checked only with linters and searches. A model that had not written them read every non-test
line of `cmd/burst` (except `bench.go`), `client`, the Go files of `api`, `internal/localcluster` and
`internal/gateway/{lambdaapi,dashboard,auth}`. It then ran the single-machine commands of the README, `lambda.md` and
`operations.md`, about 70 commands with bad input, and 48 variants of an event file.

## Bugs

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `cluster up -- --misspelled`, the corrected command would fail in the same way | `cluster.json` was written before the nodes served, and an existing cluster keeps its flags | A new cluster that fails to start is discarded. It refuses a data directory that it did not create, so it discards nothing else. |
| `cluster up --hosts 8` started 4 hosts without a word | The directory held a cluster | A notice. An error would break repeating the README's commands. |
| `cluster up --stores 2` did not return | Two stores never have three replicas | Refused at once |
| A failed start showed the errors of earlier starts | The log is appended to | The tail begins at the process's own output |
| `burst cluster donw` exited with status 0 | Cobra's rule for a command that cannot run | One pass over the command tree, which also adds the usage line and refuses empty arguments |
| `BURST_TOKEN="a, b"` would lock out `b` | The space was part of the token | Trimmed, in the client too |
| `Invoke` gave up on a load balancer's 502 or 504, and retried its 503 every millisecond | Only a gateway's answers were expected | One definition of a temporary failure, in place of three |
| `burst logs f ..` was redirected to another resource | Reads did not validate the ID | Validated |
| `--env` with invalid UTF-8 was accepted, and JSON replaces those bytes; a 7 MB warm-up event was accepted | No check | Refused |
| `cert issue ..` wrote a key outside `nodes/`, and `--validity -1h` an expired certificate | No check | Refused |
| `backup DIRECTORY` failed after the whole transfer | The rename is last | Checked first |
| `doctor` checked neither `/dev/fuse` nor cgroups | | Both are checked |
| `status` gave no reason for a cluster that is too small, `drain` none for waiting, and a stopped local cluster only "connection refused" | | Each names the cause |
| The Lambda API called a file with a byte order mark "not valid JSON" | | The message names the mark, or the syntax error |

## Structure

- `localcluster/lifecycle.go` and `faults.go` shared the HTTP probing, which is now `probe.go`.
- The progress bar moved from `deploy.go` to `output.go`, since three commands use it.
- `duplicates` at five lines found only import blocks and command literals. No dead code was found.
- Left alone: `lambdaapi.copyEvent` builds a request in order to charge the event budget again. It is three lines, and the
  alternative is a second constructor in `invoker` for two rare paths.

No variant of the event file was misread. The three that are not JSON end in `Runtime.UnmarshalError`, with the
parser's message.
