# AWS's Java event classes got wrong values

Found by an independent tester (a model), who ran the same classes in AWS's runtime client. The `detailType` of a schedule was null, and a Kinesis time of 2026 became one of 1970.

**Cause.** The client maps `detail-type`, and reads the dates of these classes as seconds.

**Fix.** Both rules now hold for the classes of AWS. `S3Event`, which needs a parser of its own, fails the deploy with the remedy. See [the comparison](../java-event-binding.md).

**Test.** `TestJavaBootstrap/ResultsEqualThoseOfLambda`, the rows of `Cases::schedule` and `Cases::stream`, and `RefusalsNameTheRemedy`.
