# Overloading functions get unequal shares of a small cell (open)

**Found by** the independent checker (a model). Three functions asked for 240, 120 and 60 of 96 slots, and held 39, 34 and 21 for a minute. With equal rates they held 30 to 34. The release does the same.

**Cause,** by reading. A function leaves free a twentieth of what it uses, rounded down, so all that use 20 to 39 slots stop at the same point, and their rates decide between them.

**No fix was tried.** Rounding that twentieth at random would keep its mean, and is the first thing to try. It changes admission in every overload, so it needs the sale's measurements.

**Test.** `TestThreeOverloadedFunctionsOfASmallCellGetEqualShares` is the expected failure. Its smallest function also gets 21.
