# A sequence could repeat values after a whole cycle, or go back behind a setval

Status: fixed.

**How it showed.** With `MAXVALUE 3000 CYCLE`, one node drew 1 and 2 in a statement. Another then drew 5 to 3000, and 1
to 4. The first node's next value was 3, where 5 was due. Likewise, if a `setval` to the `last_value` that another node
shows committed during a node's reservation, that node went on below the value that had been set, under any `CACHE`.

**Cause.** A node gave back the rest of its block if the stored position was still that block's end. It took that to
mean that nobody had moved the sequence since.

**Fix.** It also compares the timestamp of the position's row with that of its own reservation.

**Test.** `TestASequenceThatHasCycledGoesOnFromItsLastValue` and `TestAReservationDoesNotGiveBackValuesBelowASetval` in
`sql`.

**Cost.** None.
