# A file that an image had deleted stayed, if its layer restated a link above it

**Found by** an independent tester (a model), by reading [the fix for whiteouts below a new link](whiteout-deleted-through-a-link.md). It was never released.

**Symptom.** A layer lists `lib -> usr/lib` as the lower one did, and then `lib/.wh.secret`. The function could still read `usr/lib/secret`.

**Cause.** Every link of the layer counted as the replacement of a directory, which leaves nothing to hide.

**Fix.** A link that equals the one it replaces does not count.

**Test.** `TestWhiteoutBelowALinkThatItsLayerRestatesAppliesToTheTarget`.
