# L8, KB42. A SKIP LOCKED claim locked the whole queue, or starved

Status: fixed. An independent test of transactions found L8. KB42 was what [U1](../u1-far-workers-starve.md) left.

**How it showed.** A claim of two jobs locked all 1,000, if its LIMIT had a subquery, or was outside its WITH query, or was the driver's (L8).
Far workers got no job if the claim compared with `clock_timestamp()`, or followed a write of the queue (KB42).

**Cause.** The locks were told only of a count that could be evaluated twice. Spare rows were read under no volatile condition. And the transaction that reads them could not see the claimer's writes.

**Fix.** A LIMIT hands its count down as it runs (`sql/plan/pace.go`), and a portal locks as many rows as each Execute asks for. Only a condition with an effect forbids spare rows.
The claimer's writes of the queue are copied to the transaction that reads.

**Test.** `TestAClaimLocksOnlyTheRowsThatAreAskedFor` and `TestAFarWorkerDoesNotStarveWithAJoinOrAfterAWrite` in `sql`. Both fail without the fix.

**Cost.** None that we know of.

**Not covered.** A cursor and a `FOR` loop still run their query to its end, and so does a suspended portal before its transaction writes, since the rest must not see those writes.
A limit in Execute does not pace a plain `FOR UPDATE`, which may have to start again.
