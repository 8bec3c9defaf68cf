# Ruled out by attacks on the fixes

These ran in scratch drivers, unless a test is named.

- **Mixed SQL is not serializable beside schema changes and faults.** Clients sent random transactions: whole, prepared
  and interactive, with triggers, cursors, savepoints, stale reads, migrations and online builds. Each history was replayed
  on PostgreSQL 15 in the change feed's order, and every answer, error and final row compared. 36 runs on one to five
  nodes had 98,000 commits, and twelve of the runs had faults. No difference was traced to the database. Seven runs had
  mistakes of the driver's, or of PostgreSQL's cached plans. In five more the driver did not find the order inside a group,
  so some of their answers stayed unconfirmed.
- **A transaction commits on an old schema or privilege** ([A7](../a7-schema-changes-wait.md)). 124 migrations replaced
  functions, a view, a policy, a default and grants, beside procedures that commit, COPY, bound portals and held cursors.
  One of the two runs had faults. None of 346,000 rows showed two versions. Over 500 seeds with
  faults of up to 40 s passed too.
- **Two holders of an advisory lock both commit, or a sequence repeats a value.** Neither happened in eight runs, four
  of them with faults, beside `setval`, `RESTART` and rollbacks. [Two ways for `setval`](../new-setval-made-twice.md)
  were found by reading.
- **An online change leaves a wrong index or constraint** when other schema changes and open transactions come between its
  steps. 1,500 random stories left none.
- **Three regions cannot serve after a long history of outages** ([K18](../k18-time-stops-with-three-regions-up.md)).
  They could in all of 224 seeds.
- **A sorted backlog loses or repeats changes** ([K30](../k30-backlog-in-its-square.md)). Three consumers read 232,000
  rows, over 19 connections, and each got every version once and in order.
- **A session's advisory lock ends with `version_retention`.** It does not. A transaction's does, with `72000` at the commit,
  as for any transaction of that age.
- **A follower keeps deleted rows** ([R12](../r12-restart-forgets-garbage.md)) if it comes back by the log, by a snapshot,
  or after a split. It does not: `TestAFollowerCollectsWhatWasDeletedHoweverItCameBack` in `sim`.

## A secure cluster, as a stranger and as an ordinary role

Three and five processes with TLS on one machine, attacked by someone who had written none of the defences. It found
[old rows judged by the present](../new-past-judged-by-the-present.md), [old catalogs that fill a
node](../new-old-catalogs-fill-a-node.md), [gaps in the heap](../new-gaps-in-the-heap-pass-ulimit.md),
[an ignored limit](../new-limit-of-a-service-is-ignored.md), [TRUNCATE's
entries](../new-truncate-in-the-audit-log.md) and [unbounded changes of a password](../new-role-floods-audit-log.md).
These held:

- **A stranger gets in.** Each call of the nodes' port and each page was tried with no certificate, a role's, and another
  authority's. 10,000 connections with junk on the three ports failed no login and no payment.
- **A hidden row changes an answer.** 26,000 random statements ran in two databases that differed only in hidden rows,
  under policies, barriers and definers. Every result, error and notice was the same. Without the barriers 13 of 1,000
  differed. No system view showed a hidden key or another role's statement.
- **A write escapes the audit log,** by 45 routes: partitions, cascades, triggers, cursors, COPY, old plans and groups.
- **A role holds up its own REVOKE.** Without a `SECURITY DEFINER` routine that truncates, it waited under 0.1 s. With
  one, 29 s at most: [15 s for a lock inside the routine, and 15 s after it](../s11-role-holds-catalog-lock.md).
- **A slot gives what came before it,** or goes on after `NOREPLICATION`.
- **A role kills a node** with `--memory 1920MiB` under `ulimit -d` of 2,560 MiB, in 20 other ways, with up to 6,000
  connections. Resident memory stayed under 1,600 MiB. No payment failed for memory. Some were refused with `53000`
  beside 900 readers of a row of 3 MB, and beside 1,500 writers. All nodes shared three busy cores.
