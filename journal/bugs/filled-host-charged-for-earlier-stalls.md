# A host that had finished its fill was avoided

**Found by** a developer (a model), in the simulation of [the sale](../placement-in-the-sale.md).

**How it showed.** After a deploy in mid-burst, searches went to one cold host after another and took 4 to 6 s, although the set's hosts had the version by then.

**Cause.** For a function with short runs, a host on which none had ended was charged all of its stall so far. The sale's lead-in has short runs and its surge holds for 16 s, so every host that had ever waited for pages stayed expensive.

**Fix.** The charge is the stall of the last half second, and ends when the version is installed.

**Test.** `TestHostThatHasFinishedItsFillIsNotChargedForEarlierStalls`.
