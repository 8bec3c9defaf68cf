# A row's account replaces the statement's lane

This page is what was built of rules 1 and 3 of [the design](busy-accounts.md), for hot rows. Paths are under `internal/`.

## The problem, and how we knew

A gateway limited its shipments by statement, and took every late answer for overload. So one locked account (LA1) or one slow link (PA2) held back every payment of that statement.
The executor had one count for all members, which waiters for locks filled (LA2). Members never rested (LA6). A node with lossy links took the executor's job whenever it looked well.

## What was built

| Part | Where | In place of |
| --- | --- | --- |
| The executor names the row that a member was refused for, or queued 250 ms for. That row gets an account at the gateway. | `kv/group/holdup.go`, `kv/admission/rows.go` | 61 lanes, lateness, and the trip to the executor that it had to subtract |
| While a row is short, a statement that ships all its runs scouts first. | `kv.Speculation.Scouts` | |
| A shipment gives its credits back after half a second, unless the executor's members wait for cores. | `kv/ship` | A lane's credit that never lapsed, and a lapse of its own for the gateway's |
| Parked members have 4,096 places of their own, shared by a dynamic threshold, and wake through four queues. | `kv/group/holdup.go` | Two checks of 2,048 waiters |
| A member rests unless it has its turn. | `sql/session/statement_priority.go` | An exception for members |
| A node that has the job publishes a reach below all others. Links that keep breaking count for probation. A deposed executor gives its members up. | `server/core/reach.go`, `cluster/health/unsteady.go` | |

The count of controllers is as it was: the row's account is the lane's rule with another key and another signal. Scouting, the waking queues and the count of a row's use are new parts.

Nothing needs the cluster's version. The report travels in the body of a `running` message, which older builds pass over, and they compare reaches in the same way. An older executor sends no report, so a newer gateway then narrows only when that turns everybody away.

## How a gateway knows the row

The design took the row from a lost speculation, or from an earlier refusal. But a busy statement ships all its runs without running them, so first tries would have had no row. They would then pass the backlog, and the executor would have to refuse them.

| Option | Why it was taken or not |
| --- | --- |
| Stop shipping all runs while a row is short | Not built. [Group commit](group-commit.md) estimates 0.8 conflicts for each group without that. |
| Learn which parameter stands for the row | Not built. It fails for literals, and for a merchant that pays too. |
| **Scout** | It is exact, and costs a run at the gateway only during an overload. A run that meets a hot row stops there. |

## Measurements in the simulator

These are five nodes with the real round trips. Unless a row says otherwise, each has one seed.

**Five rows are locked for 8 s, and get 900 payments a second of 0.3 ms each, on nodes of one core.** Another row gets 20 a second.

| Build | The other row's longest wait, s | What showed |
| --- | --- | --- |
| Rows' accounts, and 6,144 parked members | 8.2 | Refused retries filled the core. When the locks ended, all members ran at once, and the executor lost its job. |
| 4,096 parked, who wake by taking turns | 4.4 | On one core each ran to its end before the next asked for the turn, so no queue formed. |
| The first one sleeps for 1 ms, so that the others line up | 3.6 | With at least 48 credits for each row and gateway, 5,500 shipments a second were refused, and then all newcomers were. |
| Refusals narrow a row to 2 | 0.43 | It failed on real nodes: see below. |
| **The short rows divide 48 credits, down to 6 each** | **under 1, in ten seeds** | |

We had planned to choose between waiting at the executor and at the gateway. The second was not built: the timeouts, `NOWAIT` and the views of lock waits all live in the member's session.

**One row commits 500 a second, and is offered 1,000 for 4 s.** It committed 486 to 514 a second. Its longest wait was 4.3 s, where 4 s is the least possible. Another row waited 0.3 s.

**The executor's one core is offered about twice what it can run.** Each cell is the range of three seeds. "Lanes" is the old rule, put into the new code for this trial.

| Load | Build | Time to commit all, s | Another row's longest wait, s |
| --- | --- | --- | --- |
| One row, 0.4 ms a run | Lanes | 8.6 to 9.2 | 5.3 to 6.2 |
| | Rows | 8.2 to 8.9 | 1.6 to 4.0 |
| One row, 2 ms | Lanes | 10.8 to 12.5 | 7.2 to 8.6 |
| | Rows | 12.8 and 13.2; in the third the executor was choked | 3.8 and 6.9 |
| All different rows, 0.4 ms | Lanes | 9.7 to 10.1 | 6.9 to 7.4 |
| | Rows | 9.0 to 9.5 | 6.2 to 6.5 |
| All different rows, 2 ms | Lanes | 10.4 to 11.0 | 6.6 to 7.5 |
| | Rows | 9.9 to 10.3 | 6.5 to 7.1 |

**So a bystander's second is not met when one row fills all of the executor's CPU.** The queue is then Go's run queue, which everybody shares, and the signal is half a second old. The core was busy for only 70 to 90% of the time.
Slower growth, smaller cuts, and the wait of a member's start as the signal each made no difference beyond the seeds' range. What we would try next is a queue before a member starts, so that the run queue stays short.

## What failed, and wrong guesses

- **All of a shipment's credits lapsed after half a second,** so that no word from the executor was needed. But a choked executor answers nothing, so the gateways went on shipping a window in each half second. Nothing committed for 3 s, and the executor lost its job. [The patch](results/shipments-credits-lapse.patch) takes the first version that had polls back to that.
- **Only the wait for a turn named a row.** On one core nobody waits for a turn, so a merchant shared the executor's account with everybody, and they waited 8 s. A wait for cores is now laid to a row that one member in eight uses.
- **Any long wait for a core counted.** On a host with a third of its CPU stolen, that held a row to 200 payments a second on a nearly idle node. It now counts only while over 256 members run.
- **Refusals narrowed a row to two shipments.** On that host a row stayed there. Beside interactive clients (LA3), each of its rare turns then served a few payments, and they waited 59 and 80 s, where the build before waited 17 s. PA3 waited 15 and 19 s against 10 s.
- **Probation for lossy links was not enough.** Members stayed at the deposed executor, and requests that TCP had held up began there seconds later. Both took the row from the successor.
- **A successor that yields after 20 s** was not built. Its handover is the moment with two executors, which is what a lossy node caused again and again.

## Bad links

These ran on five real nodes with real packet loss at the executor, for 30 s, under 40 payments a second. Each cell is one run, and gives the longest wait at a sound node in seconds.

| Fault | Rows' accounts alone | With a successor and lossy probation | And slow shipments are withdrawn |
| --- | --- | --- | --- |
| 25% lost | 16.6 | 27.6 | 6.9 |
| 15% lost | | | 3.2 |
| Dead for 0.1 s of each 0.2 s | 9.6 | 13.4 | 8.3 |
| Dead for 0.6 s of each second | 15.4, and slow before the fault | 9.9 | |
| 25% lost at another node | 3.5 | | |

In the simulator we tried nine faults, of one link or of all, at the executor or at another node, with four seeds each. Of those 144 runs, three waited over 10 s before these steps, and the longest 24.2 s.
One still does, for 14.3 s. It drops every message for 100 ms of each 200 ms, in step with the pings, and by its trace the gateways go on shipping to the old executor.

A random flap of one link then found that nothing committed while the link between the executor and the row's leaseholder was dead for 1.6 s of every 2 s. The detour ended each time that the link came back. It now stays while the peer is on probation and the link keeps breaking.

**Cost.** After the central node has failed once, the job stays with the second best for as long as any row is hot. A member's trips are longer by the difference of their reaches.

## What was checked

The stories of a successor, of lossy links and of any one bad link pass ten seeds of ten. That of a busy row passes nine: in seed 8 a payment waited 6.3 s, where 6 s is allowed. Our guess is that one gateway's share had drifted low.
Without the executor's reports the three stories of rows fail, and so does that of a successor without its claim. That of lossy links passes seed 1 without their probation, so it does not show that part by itself.
The story of any one bad link failed in seeds 3 and 6 before the detour stayed, and that of lossy links in seed 4 before slow shipments were withdrawn.

The finders' scripts ran on four cores of a machine with a load of 100 to 270, and with 20 to 40% of its CPU stolen. So they show little. These are all their runs, with the longest wait in seconds.

| Bug | Before | Earlier forms | As built |
| --- | --- | --- | --- |
| LA1 | 20.2 | 1.9, 2.4 and 1.1 | 1.7 |
| LA2 | 5.2 | no verdict in three runs, as the machine stalled | not run |
| PA1 | not run | 2.1 | not run |
| PA2 | no verdict | 5.5 at 497 a second, and one without a verdict | no verdict |
| PA3 | 10.4, which fails | 15.5 and 19.0 | 5.7 |
| PA4 | not run | 21.3 and 35.7 | 16.7, which fails |
| LA3 | 16.7, which fails | 80.4 and 58.8 | 21.0, which fails |

LA6's script needs seven cores, and was not run. No peak was measured, and no rolling upgrade was run.
