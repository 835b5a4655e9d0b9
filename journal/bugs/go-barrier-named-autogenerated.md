# A Go barrier named `<autogenerated>:1`

Found by an independent tester (a model). A frame's line was searched in the file of its function's entry. The function that initializes package variables begins in generated code.

**Fix.** For such a function, any file in its package's directory matches.

**Test.** `TestGoDrawOfAPackageVariableNamesItsLine`.
