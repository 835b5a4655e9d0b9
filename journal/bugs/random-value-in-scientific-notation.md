# `TestImages` failed when a random value was below 0.0001

Found by a model, in a run of CI beside load. The load was not the cause.

**Cause.** The test expects `0.` before its handler's draw, and Python printed 4.7e-05. One draw in 10,000 has that form.

**Fix.** The handler prints 17 decimal places. The assertions are unchanged, and the product was right.
