# An index build did not wait for an exact commit

Status: fixed. No release had it.

**How it showed.** By reading every use of a lease's `MaxServed`, once exact records had ceased to raise it.

**Cause.** Before an index is filled or a constraint is checked, each range turns older catalogs away, and waits for the records
that it had admitted. It took those to lie at or below `MaxServed`. An exact record lies up to 250 ms ahead, so the range
answered at once. The build's snapshot could then lie below a commit that had written its row with no entry and no check.
The gateways are first asked to finish their transactions, which hides this unless one of them does not hear.

**Fix.** The range waits up to the highest of its records (`raiseBarrier` in `kv/replica/participant/serve.go`).

**Test.** `TestABarrierWaitsForAnExactRecordThatLiesAhead` in `kv/replica`. It shows the early answer. We did not go on to
produce a wrong index on real processes.

**Cost.** One walk through a range's records for each barrier.

**Wrong guesses.** Splits, merges and lease transfers read `MaxServed` too. They are safe, since the next lock table inherits the
record. A schema change that commits with its barrier waits for every record, whatever its timestamp.
