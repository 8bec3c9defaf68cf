# A load generator that can be believed

Status: in use. This entry dates from 43f5dde.

**Problem.** The generator shares a machine with the nodes. Its lateness counts as their wait, its CPU is taken from them, and it must
check millions of answers. All figures are from a 32-core virtual machine that was busy with other work.

**Starting on time.** At 500 transfers/s, how late a transfer started, in three alternating runs of 4 s:

| The scheduler sleeps with | p50, ms | p99, ms |
| --- | --- | --- |
| `time.Sleep` | 0.41, 0.42, 0.41 | 1.18, 2.17, 1.15 |
| **`nanosleep`** | 0.17, 0.17, 0.16 | 0.30, 2.62, 0.30 |

**CPU.** 40,000 transfers/s and as many reads, against a server that only sleeps 90 ms and answers; one run of 6 s each:

| Threads | Cores | Lateness p50, p99 |
| --- | --- | --- |
| 32 | 4.07 | 0.17 ms, 4.9 ms |
| 4 | 2.35 | 0.13 ms, 5.0 ms |

With four, 43% of the time is in socket calls, which no client avoids. `bench` runs on six, for headroom; six was not measured.

**Giving up on a silent node.** pgconn gives up by sending a cancel request on a second connection, and may keep both open for 15 s
(from its source; not measured). A silent region at 10,000 transfers/s would use up 20,000 files in seconds. So pgconn opens each
connection, and pgx's `pgproto3` speaks on it from then on.

**Keep everything, work nothing out.** Each transfer is a record of about 100 bytes with its answers and their times. Summaries come
afterwards, for any period (240,000 transfers take 30 to 46 ms). A transfer's uuid holds its place in that log, so the check needs no
index. The times also bound every balance that was read, which catches a stale read for free. The cost is memory: 30 minutes at 35,000
transfers/s would be 6 GB (calculated).

**When is the read due?** At the same moment as its transfer, it would mostly measure the wait behind that transfer. After the answer, it
would be a closed loop. It is due 500 ms after the transfer is.

**A mistake.** The period "before the loss" first ended at the loss, and showed a p99 of 3,408 ms where 160 was true: transfers that were
under way had been caught by it. It now ends a second earlier.

**Does it agree with others?** Against PostgreSQL 15 over the same round trips it gave a median of 83 ms and a p99 of 159 to 182 ms at light
load, and a peak of 141 transfers/s without early release (steps of 4 s, 50,000 accounts). A separately written generator had measured 83 ms,
160 ms, and 116 to 158.

## Pools as applications have them

**Problem.** A study of slow nodes found three faults in the clients. A request that dialled ignored a connection that came free meanwhile. A shunned
node's whole share went to the next node in the list. And each probe of a recovered node used up one dead connection, so that the node stayed unused for up to 90 s.

**Options.** With a line of waiting requests, each arrival can start a dial of its own, or the pool can keep as many dials under way as there are requests in the line.
The first would dial for every arrival while anybody waits, which is more than the old client did. We built the second. A request now waits a second in all for a
connection, where it could wait a second for each of a place in the pool, a turn to dial and the dial.

**Mistakes.** The first request for a secure node's profile took its certificate from pgx's parsed settings, which have none until pgx connects. That commit landed
with its test failing, and was mended two minutes later. Making the ordinary role the default also changed the workload of `TestATransferAllocatesLittle`, whose
statement-by-statement transfer went from 129 allocations to about 162, against a bound of 165. That test runs as the superuser again, and its first three rounds then gave 174, 200 and 150. At the same time cb830dda gave 190, 198 and 164.
The count is too noisy to say how much of the difference was the role's, and we did not bisect it. No test bounds an ordinary role's allocations yet.

The pool's tests were written with the new pool, and cannot be compiled against the old one, so they were not seen to fail.
[The figures](results/2027-01-10-mended-client.md) have both clients.
