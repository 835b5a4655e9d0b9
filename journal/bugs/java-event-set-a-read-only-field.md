# An event overwrote a Java bean's private field

Found by an independent tester (a model), who ran the same classes in AWS's runtime client. With `{"price": 1}`, 5 of 5 invocations sold for 1 in place of 4500.

**Cause.** The binder assigned every field that has a getter. That is the default of Jackson, but the client disables `INFER_PROPERTY_MUTATORS`.

**Fix.** Only setters and public fields are written, and only by members of exactly their names. See [the comparison](../java-event-binding.md).

**Test.** `TestJavaBootstrap/ResultsEqualThoseOfLambda`, the rows of `Cases::order`.
