# A Unix listener lost its name or mode

Found by an independent tester (a model) of functions. A renamed listener was missing in a copy, a `chmod` was lost, and a relative
name failed the deploy with a 503. The capture skipped socket files, and a copy bound the original name.

**Fix.** Socket files are captured with their modes. The capture opens the file of each bound socket with `SIOCUNIXFILE`, and
refuses the deploy unless the bound path is still its only name. Binding the new name would change `getsockname`.
`TestFilesOfTmpBehaveAsInAFreshProcess` and `TestStateThatDependsOnANameOrProcessIDIsRefused` fail without it; the tester's case
passes, and the corpus has no new refusal.
