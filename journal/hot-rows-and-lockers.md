# Why payments on hot rows waited over 10 s

**Status:** four causes are mended. [Joint locks](joint-locks.md) have since replaced the design that this entry ends with.

**Problem, and how we knew.** With no fault, 9 to 20% of the payments of this command waited over 10 s:

```sh
ledgercheck run --bin BIN --rig RIG --out OUT --mood functions --payers 150 --tables plain,plain,indexed,parted,moving --faults none --duration 45s
```

An earlier study had blamed the rule that one conflict refuses a whole group, and three patches had not helped. We logged every run, group and recall, with its process.
The first thing that showed was that two processes were committing groups.

These are single runs on six shared cores of a machine with a load of 100 to 600, so trust only the large steps. Each row adds to the one before.

| Change | Payments | p99, s | Over 10 s |
| --- | --- | --- | --- |
| None | 2,034; 2,424 | 23.4; 20.3 | 299; 220 |
| A cancelled shipment does not count as an executor that is not ready | 3,395 | 12.9 | 81 |
| A cascade uses the child's index, and few runs try to be exact | 4,539 | 9.7 | 39 |
| **Whole transactions do not lock the rows of groups** | 6,041 | 4.9 | 0, and 56 over 5 s |
| Not kept: [members wait for the rows that a recall has taken](results/recalls-name-their-rows.patch) | 5,408 | 7.6 | 11 |
| Not kept, in its place: [a superseded recall ends at once](results/recalls-end-at-once.patch) | 5,902 | 6.1 | 18 |

The last three rows may differ by chance alone.

1. **There were two executors.** The executor waits for its witnesses before it admits a member, and answered "not ready" if the client cancelled meanwhile. The gateway
   then passed it over for a second. A few clients that hang up kept a second executor busy all the time, and each refused the other's groups.
2. **A cascade read its whole child table,** since that was small. It conflicted with every other cascade, and after four losses locked the table.
3. **The runs that try to be exact were most of the runs.** One was let through every 250 ms, for each statement on each node.
4. **A few whole transactions took real locks.** Each held a hot row while it queued for its next, for up to 18 s. They were members that had drawn an id after `FOR SHARE`, and runs that
   had guessed wrong. The first now claim those rows in their group, and the second are shipped before they lock a hot row.

## What stands in the way

About 1% of the payments still take real locks from their first run, for 1 to 3 s. They appear to be the ones that end in ROLLBACK, which assume nothing and are not shipped.
Each has a large group refused. The recall that follows locks a hundred rows, and waits 350 ms for the one that it lacks. Its members then divide among several recalls, whose locks
refuse each other's groups: of 47 large groups that were refused without locks, 6 to 12 met a lock of the executor's own. Age decides only the order in one row's queue, so a member can be unlucky ten times.

**The design that would bound it** has one owner for all the executor's locks, and one queue by age.

- The executor keeps one table of the rows that it has locked. Every group commits in that owner's name, so no recall can refuse a group.
- A member that has been refused once joins only a group for which all its rows are in that table. That group can be refused only by a failover.
- The executor asks for the rows of its eldest waiting member first, with that member's age. It keeps them until that member has committed, and meanwhile lets the younger members use them.
  So the eldest commits one round after its last lock is granted, and the leaseholders' queues by age bound that wait.
- An idle client that holds one row must not stop the eldest's other rows. After two rounds those are given up, and the member waits for that one row, as now.

A commit now releases all its owner's locks in each range, so the leaseholders would have to learn to release only the rows that a group names. Transactions that end in ROLLBACK could be members
whose writes are dropped, as a decline's are, once their group also writes their place keys.
