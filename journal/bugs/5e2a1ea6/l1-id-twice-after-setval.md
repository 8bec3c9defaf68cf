# L1. After `setval`, `nextval` gave one id to two committed transactions

Status: fixed. An independent test of transactions found it.

**How it showed.** A job locked a table and set its sequence to `max(id)`, while a whole transaction that had drawn an id was under
way. That transaction ran again and kept its id, which another session had drawn since.

**Cause.** A run gets the values of the lost run before it, so as to leave no gap. They were kept by number alone. Only the session's
own `setval` dropped them. Under `CACHE 1` they went through `GiveBack`, which took back another session's equal number.

**Fix.** Kept values carry their *era*: the node's count of the sequence's `setval`s, and the version of its definition. A later run
confirms the catalog's lease, and uses them only in the same era. That also covers a `setval` that moves forward, and ALTER SEQUENCE.

**Test.** `TestARunDoesNotKeepValuesFromBeforeASetval` in `sql`. Without the fix it fails under `CACHE 1` and under `CACHE 20`.

**Cost.** Each `nextval` takes two more mutexes, briefly. That has not been measured by itself.
