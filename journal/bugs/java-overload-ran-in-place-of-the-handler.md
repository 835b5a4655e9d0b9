# A Java handler ran another overload

Found by an independent tester (a model), who ran the same classes in AWS's runtime client. In 5 of 5 invocations, a purchase ran the method for refunds, or got a third argument from the event.

**Cause.** The bootstrap ignored the interface, took the longest overload, broke ties by name, and decoded the event into every unknown parameter.

**Fix.** `CLASS` calls the method of `RequestStreamHandler` or `RequestHandler`. `CLASS::METHOD` considers only the ten signatures that Lambda calls, and a tie fails the deploy. See [the comparison](../java-event-binding.md).

**Test.** `TestJavaBootstrap/ResultsEqualThoseOfLambda`, the rows of `Cases$Shop` and `Cases::skip`, and `RefusalsNameTheRemedy`.
