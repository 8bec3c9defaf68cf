# A distant node took a stopped time server to be further than it was

Status: fixed.

**How it showed.** In a simulated cluster of three, one time server restarted, and another stood still with its clock for
100 ms. Two seconds later one node's `Latest` was 15 ms below another's `Earliest`.

**Cause.** A node keeps the highest lower bound that any reply has given it, until a reply contradicts it. The third node's
round trip to the stopped server was 115 ms, so no reply did. The restarted server then started from the counter that was
behind. The two made a majority whose time was below the third node's bound.

**Fix.** A node drops its lower bound if a reply, less half of the quickest round trip, is below it. Dropping a bound is
always safe.

**Test.** `TestAFrozenTimeServerIsNotTakenToBeFurtherThanItIs` in `sim`.

**Cost.** One comparison for each reply to a poll. On healthy clocks the reply is half a round trip clear of the bound.

**Wrong guesses.** [The first design](../stopped-clocks.md) saw that a stop within a round trip contradicts no bound, but
mended only the stopped node's upper bounds.

[A second reading](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
