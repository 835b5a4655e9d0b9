# Go copies repeated the runtime's `cheaprand`

Found by an independent tester (a model). Twenty copies gave five values of a library that links to it, and five sequences of choices in `select`. A copy renewed each thread's ChaCha8, but not the word after it.

**Fix.** That word is renewed too.

**Test.** `TestGoCallbackDrawIsABarrierAndSelectIsRenewed`.
