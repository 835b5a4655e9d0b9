# A Windows zip file deployed with wrong file names

Found by an independent tester (a model) of the clients. `São Paulo.json` became `S╞o Paulo.json`, and a Japanese name whose second byte is a backslash became a directory.

**Cause.** Every name that is not UTF-8 was read as code page 437, although the Unicode Path field (0x7075) had the right one.

**Fix.** That field applies if its checksum matches the stored name. Without it, nothing in the file tells the code page, and the format's default remains.

**Test.** `TestUnicodePathFieldAppliesIfItMatchesTheName`.
