# FOR UPDATE NOWAIT waited for as long as others added to its row

Status: fixed. It was noticed during [the fix of TS4](ts4-lost-row-lock-is-not-reported.md).

**Steps.** On three nodes, 30 clients add to one row. Another asks for it `FOR UPDATE NOWAIT`. In 10 s it got three answers, and one took 6.1 s.

**Cause.** Such a request waits for the row's commits in flight, which hold no lock. It did not join the queue, so later ones kept coming.

**Fix.** While it waits for those, it keeps later writers out, as a plain `FOR UPDATE` does (`Table.AwaitsCommits`). The same steps gave 44 answers, of which 34 were `55P03`. The slowest took 33 ms.

**Cost.** The adders now pause for each such request. In one run of each build they made 39,804 additions in place of 54,317, with no error. A plain transfer does no more work.

**Test.** `TestALockThatMustNotWaitIsAnsweredBesideAdders` in `sim` fails without the fix. A first version did not, since its adders took locks, and so NOWAIT was refused at once.
