# A function's control characters reached the operator's terminal

An independent tester (a model) put an escape sequence into a public URL's query, which the handler logged. `burst logs NAME ID` set the terminal's title with it, as did the error of a failed deploy. `burst result` passed U+009B.

**Cause.** Two commands each had their own filter, and the others had none.

**Fix.** One function escapes them. Tables, notices and errors always pass through it, since they are often piped to `tee`. Results, events, saved logs and JSON do so only on a terminal, so a file gets the exact bytes.
Characters from U+007F on become `\uXXXX`, which keeps the value of JSON. `--follow` now shows escapes where it showed U+FFFD.

**Tests.** `TestOnlyAPipeGetsTheControlCharactersOfAResult`, `TestEscapedTextHasNoControlsAndJSONKeepsItsValue`.
