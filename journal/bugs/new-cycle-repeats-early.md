# A sequence with CYCLE can repeat a few values before it has gone round

Status: open.

**How it showed.** With `MAXVALUE 3000 CYCLE`, one node drew 1 and 2 in a statement. Another then drew 5 to 3000, and 1
to 4. The first node's next value was 3, where 5 was due.

**Cause.** A node gives back the rest of its block if the stored position is still that block's end (`leftover.actual`
in `sql/sequence`). It takes that to mean that nobody has drawn since, which is false after exactly a whole round.

**Fix.** None yet. Never to give back under `CYCLE` would leave gaps even on one node, and to reserve nothing ahead
would cost two trips a row. Left to try: count the rounds in the position's row, and compare that too.

**Test.** `TestASequenceThatHasCycledGoesOnFromItsLastValue` in `sql`, expected to fail.

**Cost.** None.

**Known issue.** A sequence with `CYCLE` can repeat its latest few values, if other nodes draw exactly a whole round
between two draws of one node.
