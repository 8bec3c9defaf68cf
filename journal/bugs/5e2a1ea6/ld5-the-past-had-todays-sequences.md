# LD5. A read or a dump of the past had today's sequences

Status: fixed. Found by an independent test of earlier leads.

**How it showed.** After a RESTART, a dump of the moment before had the ids 1 to 100, and a sequence that gave 1 again.

**Cause.** A position was always read in a transaction of the present.

**Fix.** Under `regionfast.as_of`, a position that has moved since is read as it was stored then. That is the end of a
block, so it may be beyond the last value that was used. The first attempt stopped there, and the case still failed: a
RESTART begins another row, and today's catalog does not say which one was in use. Such a sequence is refused with `72000`,
as an altered table is.

**Test.** `TestASequenceOfThePastIsBeyondTheRowsOfThatMoment`, which fails without the fix.

**Cost.** One more read. A dump of the past fails if it includes a sequence that has been restarted since.
