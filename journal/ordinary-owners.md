# Letting an ordinary role change the schema

**Problem, and how we knew.** Only a superuser could change the schema or make a temporary table, so every deployment gave
its migration tool a superuser's password. [The earlier design](owners.md) had two reasons. A role could keep the catalog's
one lock against its own REVOKE, and could leave a function for a background build to run as admin. Ownership itself was
the small part of the work.

## USAGE on schemas

Plans are shared between roles, and a schema without USAGE must vanish from the search path.

| Option | Result |
| --- | --- |
| Cache plans by role | Not built. A statement keeps eight plans, so a role for each tenant would thrash them. |
| Key plans by the set of schemas that a role cannot use | Not built. Each session would walk all schemas after each change. |
| Filter the session's path, and note a need for each name that spells out its schema | Chosen. Plans were already cached by path. |

`BenchmarkTransfer`, which is the SQL layer alone, took these µs in three alternating runs on a busy machine. The noise is
larger than any difference, so this only rules out a large cost. All have 18 allocations.

| | Before | After |
| --- | --- | --- |
| As admin | 11.7, 14.8, 14.7 | 15.1, 13.3, 11.3 |
| As an ordinary role | 16.5, 15.2, 13.5 | 14.0, 14.3, 15.2 |

Old folders and backups need no migration. A new schema is marked `Private`, and PUBLIC starts with USAGE on one that is
not. A folder of 85308f66 kept its accesses, and its dump now says `GRANT USAGE ... TO PUBLIC`. The schema `public` of an old
database stays with the superuser who made it, since we cannot tell whether somebody gave it to that role on purpose.

## The catalog's lock

An ordinary role used to get the lock for one statement, and 15 s at most. A migration is many statements, and may build an
index for minutes.

| Option | Result |
| --- | --- |
| A longer fixed limit | Not built. It fails a long migration that is in nobody's way, and delays a REVOKE by as much. |
| Any waiter ends the holder after 15 s | Not built. Any role could end a migration with `CREATE TEMP TABLE`. |
| Waiters say so to all nodes, and the limit depends on who holds and who waits | Chosen: see `sql/turn.go`. |
| Keep temporary tables out of the shared catalog | Not built. It is the real cure for them, since two sessions still cannot make one at once. |

Borrowers used to poll for the lock, which a role with many sessions would nearly always win. Now they queue, one session for
each role and node. The holder loses its connection, and not only its statement, because a savepoint keeps the lock.

## What changes once code is not a superuser's

Each of these has a test in `sqltest/ownership_test.go` or `testdata/code_of_another_role.sql`.

- **Plans of package ddl were never checked.** `ADD COLUMN ... DEFAULT secret()` would have called a revoked SECURITY DEFINER
  routine. Calls in such plans are now checked as they are made. Trying every place for an expression found two more: a
  partition key, and a parameter whose type is a domain.
- **Indexes that are built inside a transaction ran as the user,** and after an upgrade as admin. They now run as the owner,
  confined as in PostgreSQL: no temporary object, no lasting setting and no deferred trigger.
- **A caller's temporary table comes first in a definer's path** in PostgreSQL, whose manual tells authors to name `pg_temp`
  last. Ours never did, as nobody could make one. To copy that rule would have opened every stored definer's routine to
  every role on the day of the upgrade. So we differ, and a definer finds such objects last.
- **Newer built-in types yield to a user's.** We first thought that the rule above covered types. But `pg_temp.xid8` still
  hid the built-in one, and its check ran as admin.
- **Grants are stored with the grantee,** and nearly every transaction reads PUBLIC. So `GRANT ... TO PUBLIC` on a temporary
  table failed other roles' open transactions. Such a grant now counts as a change of its object alone.

A definition that was already broken used to fail every DROP in its database, and one role could have filled the catalog. The
first is now skipped, and a role may take only as much as it leaves free.

## Against PostgreSQL

`oracle rights` has three roles and admin take turns at some 70 templates. Its first run differed in 17 of 40 seeds. One cause
was a hole: a body with `RETURN` could name a schema without USAGE. Others were rules that we had not guessed. A key needs
USAGE as well as CREATE, DETACH needs only the parent, and REASSIGN OWNED needs no CREATEDB.

The last two runs had 400 seeds and about 200,000 statements. No statement succeeded on only one system, or gave other rows.
About 6% failed on both with different codes, which the tool counts and does not fail on. Those with `42501` that we read had
two faults, found in another order. Seed 3026 showed a difference that remains: our rewrite of a table runs its CHECKs
again, and so needs EXECUTE on their routines.

## Open

- An owner of a permanent object can fail one other role's open transactions, by granting that role something.
- An owner can make a running backup fail, by dropping or rewriting a table. Nothing bounds its splits.
- After an upgrade or an unsafe recovery, a check or a generated column whose function never returns holds up one node's
  other mending until that node restarts. [The rebuild of an index gives way](bugs/new-owners-code-in-a-nodes-own-work.md).
- A default that a subscription computes runs with triggers off, also for other tables that its owner may write.
