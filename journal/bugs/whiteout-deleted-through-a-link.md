# A whiteout deleted a file through a link of its own layer

Found by an independent tester (a model). A layer replaced a directory by a link, and then listed whiteouts for its former children. The files of the link's target were gone.

**Cause.** The whiteout's parent was resolved through the new link.

**Fix.** A whiteout below a name that its layer has made a link or a file is ignored, because the replacement has already removed what it hides. One below a link of a lower layer still applies to the target.

**Test.** `TestWhiteoutBelowALinkOrFileOfItsOwnLayerHidesNothing`.
