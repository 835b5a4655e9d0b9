# Some valid IDs failed AWS's Ruby and .NET clients after the handler

Found by an independent tester (a model) of the clients. 18cb0f2 has it too.

**Symptom.** With an ID such as `auth0|123` in Ruby or `a/../b` in .NET, the handler completed and `Runtime.ExitError` was saved.

**Cause.** The clients put the request ID unescaped into the result's URL. .NET's parser removes dot segments and takes a backslash for a slash, so the host
refused the result. Ruby's parser raises for a character that RFC 3986 does not allow, so nothing was sent.

**Fix.** The host accepts a result at the normalized form of the running invocation's path, so .NET's handlers get the ID unchanged. For Ruby only another ID can help:
the rejected characters are percent-encoded if the process is Ruby and its package has `aws_lambda_ric.rb`. Every such ID failed before, and no ID has a `%`, so no
idempotency key of a completed invocation changes and none collides.

**Rejected.** Encoding for all runtimes would change the keys of working functions. The `User-Agent` is not in existing snapshots. Encoding for every Ruby process
would change the ID for a client that sends it raw.

**Tests.** `TestEveryValidIDReachesAHandlerUnchangedIfItsClientCanSendIt` and `TestRubyClientGetsOnlyTheIDsThatItCannotParseEscaped` fail without it, and
`TestRequestIDCanStandInAURLUnescaped` needs no runtime. The tester's IDs pass with AWS's own clients on a cluster, also from snapshots taken before the fix.

**Cost.** Opening a Ruby snapshot walks its package's manifest. A hand-written client with a strict parser must escape the ID itself.
