# Some valid IDs fail AWS's Ruby and .NET clients after the handler

Open; no fix was attempted, for lack of time. Found by an independent tester (a model) of the clients. 18cb0f2 has it too.

**Symptom.** With an ID such as `auth0|123` in Ruby or `a/../b` in .NET, the handler completes and `Runtime.ExitError` is saved.

**Cause.** The clients put the request ID unescaped into the result's URL. A fix would percent-encode it for those clients.

**Test.** `TestRequestIDCanStandInAURLUnescaped`, an expected failure.
