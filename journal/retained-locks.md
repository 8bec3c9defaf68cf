# A lock that a client asked for never goes in silence

**The problem, and how we knew.** Row locks live in a leaseholder's memory, and serializability rests on none of them. But a client may guard
outside work with `FOR UPDATE` or `FOR SHARE`. Five independent tests each found one more way in which such a client lost its lock and still committed:
[TS4](bugs/5e2a1ea6/ts4-lost-row-lock-is-not-reported.md), [TX1](bugs/5e2a1ea6/tx1-lost-shared-lock-is-not-reported.md),
[TX2](bugs/5e2a1ea6/tx2-lost-key-lock-is-not-reported.md), [UA2](bugs/5e2a1ea6/ua2-deadlock-takes-a-shared-lock.md) and
[the small TRUNCATE](bugs/5e2a1ea6/new-truncate-passes-a-shared-key.md). Each fix looked for one more trace that a rival might have left:
a newer version, a missing row, a lock that was still held, a change that was still undecided. A rival that locks a row and leaves it unchanged leaves no trace at all.

**The rule.** A transaction commits only if the leaseholders still have each lock that its client asked for (`kv/txn/retain.go`). Every later request
for such a lock is refused once it has gone, and [no late copy brings one back](bugs/new-lost-lock-came-back.md), so a lock that is there has been there throughout.
A commit that writes puts the condition into its prepares. One that writes nothing asks in one request, which reads no row.

| How the lock might go or be passed | What happens now |
| --- | --- |
| A deadlock | Only the locks of additions are taken away. A deadlock through a shared lock gives `40P01`. |
| A lease transfer, a split, a merge | The lock goes along, as before. If that message is lost or too large, the holder gets `40001`. |
| The leaseholder dies, or takes the gateway for dead | `40001` |
| A small TRUNCATE, or a migration that writes the row | It waits for 1.5 s, now also for `FOR KEY SHARE`, and the holder then gets `40001`. |
| A DROP, a rewrite, a large TRUNCATE | The rows have other keys, and the schema barrier gives the holder `40001`, as before. |
| A subscription's DELETE | It used to skip the key's lock, as all sessions without a client did. It now takes it. |
| Any other deletion that skips the key's lock | Its prepare takes the sharers' locks away, so they get `40001`. |
| A load's blocks | They were already refused for a key that has any lock. |

| Option | For | Against |
| --- | --- | --- |
| Before: look for a rival's traces | A failover fails no holder whose row was left alone. | It cannot see a rival that only locks. The commit of a sharer took up to three trips. |
| **Ask whether the lock is still there** | One trip, or none beside the prepares. No way of losing a lock needs code of its own. | A failover fails every open transaction that has asked for a lock at that leaseholder. |
| Let a new leaseholder remember the keys that it has locked since it began (not built) | It would spare most of those. | It needs the term of each grant, proof that no other leader came between, and memory without a bound. |
| Replicate the locks (not built) | None would be lost. | Each lock would cost a round across the WAN. |
| Have TRUNCATE begin with `LOCK TABLE` (not built) | It would wait as in PostgreSQL. | It would wait for an idle client for ever, which is [T10](bugs/t10-schema-changes-wait-for-an-idle-transaction.md) again, and keep the table's writers out of groups for 4 s. |

**The cost.** The `40001` after a failover, which clients retry already. A transaction that is sent whole and runs optimistically retains nothing, since
nobody can act on its locks, so the plain transfer is as before. A plain UPDATE's lock is not retained either.

**Wrong guesses.**

- To stop taking shared locks away seemed enough for UA2. But two deadlocks that PostgreSQL does not have had been ended by that too. A sharer that queues
  behind a writer must still be allowed to pass the queue. And a DELETE holds its row while it waits for `FOR KEY SHARE`, so the sharer's own UPDATE
  of that row would get `40P01`. The DELETE now gives the row back, and takes the key's lock first (`yieldRowOf`).
- The condition first rode on a read of the row, as it does for a sharer that has drawn an id. That would have dropped the checks of the columns which
  a transaction had read before it shared the row. It is now a bit of any item.
- `FOR UPDATE` of one key is planned as a scan that locks, and not as `LockRows`. The first version missed that, and the test of TRUNCATE showed it.
