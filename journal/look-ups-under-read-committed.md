# Look-ups under READ COMMITTED

**The problem, and how we knew.** A transaction has one snapshot at every level. But whoever asks for READ COMMITTED expects that deleting a member stops that
role's next statement. [KB27](bugs/5e2a1ea6/kb27-deleted-member-still-reads.md) moved the snapshot for a statement with a policy, and checked the policy's rows if it could not.
Then [TP1](bugs/5e2a1ea6/tp1-member-reads-through-a-view.md), [TY6](bugs/5e2a1ea6/ty6-partitioned-members-still-read.md), [TY7](bugs/5e2a1ea6/ty7-swapped-members-still-read.md),
[UD2](bugs/5e2a1ea6/ud2-replaced-column-still-admits.md) and [V1 and V2](bugs/cb830dda/v1-v2-member-reads-after-its-right-has-gone.md) each found another way to lose a right.
The code guessed what a routine reads from the words of its text, and compared a list of the catalog's properties. Neither list could ever be complete.

**The rule.** A statement with a policy, another role's `SECURITY DEFINER` routine or a guarding view first moves the snapshot to the present. If it cannot, the rows that those have
read, and all that the statement has read of the catalog, must be the same at the present. Both are noted as they happen. A plan counts because of who is running it, and
the catalog's reads are those that every transaction already notes for its own validity (`Pin.WatchReads`).

| Option for the catalog | Leaks | Needless `40001` for a report whose snapshot cannot move |
| --- | --- | --- |
| Before: compare views, partitions, names, columns and routines' texts | Four more were found by one review. | Few |
| Fail after any change of the catalog (not built) | None | After every temporary table of another session |
| Check all that the transaction has read of the catalog (not built) | None | After a migration of any table that an earlier statement used |
| **Check what the statement has read of the catalog** | None found | After a migration of a table or routine that this statement uses |

**Which reads are look-ups.** Nothing says whether a routine reads `members` to check a right, or `accounts` to show a balance. So all that a definer's routine reads counts,
and a report that calls one on a busy table twice can get `40001`. We took that over a leak. To exempt a routine with only one scan would spare `balance_of(id)`, but would leak
`SELECT secret FROM vault WHERE token = $1`. A view's shape says more. One that filters a single table is treated as a policy is, so that table may change freely. A plain join
that shows everybody the same is no guard, since reports read busy tables through those all the time. Nor is a view of tables that the role can read anyway.

**The comparison with PostgreSQL 15.** We ran 46 forms of guard and removal, each with a free snapshot, a pinned one, a pinned one in a READ ONLY transaction, and after
the same query. They included procedures, triggers, cursors, COPY, notices, handlers, aggregates, domains, overloads and look-ups in `pg_class`. The first run leaked in one form:
a view that looked up a fixed name, and was no barrier. So a subquery in a view's filter was made to count. An independent test then leaked through one in a UNION, and one that masked a column, so any subquery now does. In two forms PostgreSQL itself went on showing the rows, and we did not.

**Wrong guess.** The reads of the catalog were expected to be precise already. But a table's list of policies was noted as depending on every change, so the first version failed a report after
any `CREATE TABLE`. That list now has an entry of its own, which also spares transactions under row security the conflicts with unrelated schema changes.

**The cost.** An interactive transaction under READ COMMITTED pays one trip for each statement after its first that uses such a routine or view, and one more if its snapshot
cannot move. Other levels, and transactions that are sent whole, pay nothing. A transaction that writes would have failed at its commit for the same changed rows.

**What is left.** A guarded row that is itself changed, for example given to another owner, is still seen as it was at the snapshot. To check those rows would fail every report on a busy table with a policy.
