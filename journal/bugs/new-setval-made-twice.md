# A setval could move its sequence back over values that others had drawn

Status: fixed.

**How it showed.** In two ways. The commit of `setval('s', 1000)` had an unknown outcome, another node drew 1001, and the
next value was 1001 again. And a session that reserved values with `setval('s', nextval('s') + 100)` under
`pg_advisory_lock` lost that lock meanwhile, and set the sequence back into the next holder's values.

**Cause.** `setval` has a transaction of its own. That was made again after an unknown outcome, as is right for a
reservation, and it did not rely on the session's [fencing tokens](k3-two-holders-of-an-advisory-lock.md).

**Fix.** After an unknown outcome `setval` fails with `57P03`, and says that the sequence may have been set. Its
transaction reads the session's tokens. A transaction's advisory lock has no token, and guards only what a rollback undoes.

**Test.** `TestASetvalWhoseOutcomeIsUnknownIsNotMadeTwice` and `TestNoSetvalIsMadeOnceItsSessionsAdvisoryLockWasTaken`
in `sql`.

**Cost.** One more trip for a `setval` in a session that holds an advisory lock.
