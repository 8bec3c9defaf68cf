# `RETURNING balance` without a lock

Status: in use. This entry dates from fe7fe50.

**Problem.** Many ledgers write `UPDATE ... RETURNING balance`, or keep a total with `ON CONFLICT DO UPDATE SET n = t.n + excluded.n`. Both locked the row, so a hot one took 10 to 25 a second. The returned balance must be the one
at the transaction's place in the serial order, and while additions commute nobody knows that before the commit: others that are still pending may land below it.

| Option (by argument; only the last was built) | Why not |
| --- | --- |
| Return the balance as the range has it at the time | Two transactions could be told the same one. It is a wrong answer. |
| Have the acknowledgement of the outcome carry the folded row | That comes late on purpose, to share an entry, and is lost with its leader. |
| Commit, and run the statements again on the rows as they were | Volatile functions would give other values. |
| **Leave a gap in the answers; after the commit, read the row as of just before it** | |

A whole transaction's answers are held back anyway, and its later statements cannot depend on them. The read names the commit's timestamp *and* its id, since two commits can share a timestamp. The gateway then applies its own changes, so
two updates of one row each return their own balance.

**What it costs.** A trip, and the wait for the additions that were pending below. If that read fails the client gets `40003`, although we know better: there is no way to say "committed, but no answer". Only plain columns can be late, since an
expression could fail after the commit. An attempt that fails with a gap in its answers runs again, with locks.

**Upserts** guess that the row is there. They never guess that it is not, because such a prepare would stop a hot row's additions until it was refused. A statement that keeps finding new rows goes back to locking.

With 200 transactions a second on one row across regions, the median was 140 ms with `RETURNING balance` and 72 ms for an upsert, where a plain addition took 73: see [the first version's results](results/first-version.md#sql-beside-the-transfers).
