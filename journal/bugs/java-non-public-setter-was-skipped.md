# A Java setter that is not public was skipped

Found by an independent tester (a model), who ran the same classes in AWS's runtime client. Its member was dropped, or assigned to the field without the check of the setter.

**Cause.** Only public methods were listed, but Jackson takes setters of any visibility.

**Fix.** The declared setters of the class and its supertypes are called, in the order of the members. Of overloads, one with a primitive wins, then one with a string, and any other conflict is an error. See [the comparison](../java-event-binding.md).

**Test.** `TestJavaBootstrap/ResultsEqualThoseOfLambda`, the rows of `Cases::order`.
