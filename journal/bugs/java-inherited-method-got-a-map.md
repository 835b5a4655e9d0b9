# A Java method of a package-private class got a map

Found by an independent tester (a model), who ran the same classes in AWS's runtime client. Such a base handler, or a base bean with a `List<Seat>`, saved `ClassCastException` in 5 of 5 invocations.

**Cause.** `Class.getMethods` returns only the bridge that javac adds to the public subclass, and a bridge has no generic types.

**Fix.** Types come from the arguments of the interface, or from the declaration that the bridge calls. See [the comparison](../java-event-binding.md).

**Test.** `TestJavaBootstrap/ResultsEqualThoseOfLambda`, the rows of `Cases$Inherited` and `Cases::cart`.
