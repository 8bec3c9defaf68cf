# Overload ends by itself: credits from the leaseholders

Status: in use since e02b764. It replaces [a rate at the gateway](overload.md). [The last runs](results/2027-01-01-losses.md)
say which targets are met, and "What is still missed" why the others are not.

## The problem, and how we knew

At eb4638d, losing us-east at about 60% of the peak collapsed the cluster in five runs of five, on 5 to 75 machines.
Waits passed the clients' timeout of one second, the clients connected again and resent, and each commit then cost more
than before. The admission controller was a rate at each gateway, steered by that gateway's own queues.
[The benchmark and the simulator](simulated-overload.md) now both show that collapse.

All figures below are single runs with 60,000 ranges, unless they say otherwise. "One machine" is five nodes with four
cores each, on a virtual machine of 32 whose host had other tenants. "25 machines" have four cores each, of which
network tunnels use about a third. [journal/results](results/2027-01-01.md) has every run and its command.

## The design

| Part | Where | What it prevents |
| --- | --- | --- |
| Each node grants each gateway a number of calls under way | `kv/admission/grantor.go`, `window.go` | Queues longer than the clients' timeout |
| A gateway limits its own clients likewise, before it runs their SQL | `sql/admit.go` | Paying for statements that are then refused |
| A commit is sent only when all its ranges have a leaseholder | `kv/route/admit.go` | Rows held for a whole failover |
| Waiters go oldest first, and a refused one keeps its age | `kv/admission/refusals.go` | A long tail of unlucky retries |
| A gateway halves its calls to a node where commits are late | `kv/admission/late.go` | Overloading a link that no node can see |
| Many late reads are refused at 700 ms | `kv/route/credits.go` | Timeouts, and so new connections |
| Keys are looked up first while repeats are common | `kv/txn/repeats.go` | Replicating a repeat |
| A live gateway's transactions are recovered eight at a time | `kv/txn/recover.go` | A dozen more requests for each slow commit |
| A commit whose client has hung up is finished | `kv/txn/commit.go` | Aborting what the client is about to resend |
| Overloaded gateways even out their rates | [since deleted](busy-ranges.md#what-was-deleted) | A slow region's cores going to following the others |

**Why a window and not a rate.** A rate must match the capacity to within a few percent, or the queue either empties or
grows without bound. A window between one and three times the product of capacity and round trip keeps a node busy with
bounded waits. The first round tried a count of transactions and dropped it, because those that waited for an election
filled it. Now such transactions hold no credit, and any call gives its credits back after 500 ms.

**A few waiting transactions are not refused.** Our first guess was that every transaction should be refused after a short
wait. Then twelve clients on a busy machine got `53000`, where a late answer would have served them. Since 3a0770c, a
gateway with at most 32 waiting transactions refuses them only after 5.4 s. That commit also weakened a test, which then
passed with a wait a hundred times as long. The test now requires the exact times and the count.

**Not built:** priorities in a shard's inbox, and deadlines in requests. With credits an inbox holds tens of
milliseconds of work, so there is little to reorder or to drop. Votes do have a connection of their own. A used key
costs two reads and not one, because SQL runs the transaction again to put the error at the right statement.

## What each part contributes

The simulator, at 147d0fe, with one part taken out at a time: us-east is killed at 70% of 2,400 transfers a second
(`go test ./internal/sim -run TestOverloadRegionLoss -overload -peak 2400`, seed 1).

| Left out | Every range written, s | Longest wait, s | Normal after, s |
| --- | --- | --- | --- |
| Nothing | 4.4 | 4.5 | 8 |
| **All credits** | **over 25** | **over 25** | **never** |
| **Spreading the leases** | 6.2 | **10.7** | **not in 25** |
| Waiting for leaseholders before sending | 5.5 | 5.7 | 12 |
| Keeping a refused transaction's age | 3.1 | 5.5 | 8 |
| Both rules about late calls | 4.4 | 5.1 | 9 |
| Looking keys up first | 4.4 | 4.8 | 9 |
| The leaseholders' grants (the gateway's own window stays) | 4.1 | 4.9 | 8 |

Credits and spreading are what matter. The other differences are within what another seed could give. With one node in
each region the gateway is also the leaseholder, so this scenario cannot show what grants are for;
`TestAnOverloadedNodeStaysBusyQuickAndFair` does. The budget for recoveries and the finishing of abandoned commits were
not measured by themselves.

**The same again at 2579b1c,** with the benchmark's layout, TLS and 15 nodes ([the command](weak-survivors.md)). Each cell
is the longest wait, and then when waits were normal.

| Left out | Equal nodes, killed | Two weak nodes, cut off |
| --- | --- | --- |
| Nothing | 5.2 s; 8 s | 6.5 s; 8 s |
| **Spreading the leases** (all go to the nearest region) | **8.7 s; 13 s** | **10.5 s; not in 25 s** |
| **A weak node's keeping its clients** | 5.2 s; 8 s | 6.5 s; **not in 25 s** |
| The longer queues of a lone busy node | 5.2 s; 9 s | 6.0 s; 10 s |
| All credits | 4.1 s; 7 s | 5.6 s; 7 s |
| The leaseholders' grants | 4.2 s; 7 s | 6.6 s; 8 s |
| Waiting for leaseholders before sending | 4.1 s; 8 s | 6.6 s; 8 s |
| Counting that wait towards the refusal | 5.2 s; 8 s | 6.5 s; 8 s |
| Keeping a refused transaction's age | 6.0 s; 8 s | 5.8 s; 7 s |
| Both rules about late calls | 5.2 s; 8 s | 5.7 s; 7 s |
| Looking keys up first | 4.1 s; 8 s | 5.7 s; 8 s |
| The budget for recoveries | 5.2 s; 8 s | 6.5 s; 8 s |
| Declines in two trips | 4.4 s; 8 s | 5.8 s; 8 s |

Any change reshuffles a run, and moves its longest wait by about a second. So only the bold rows show a difference.

**We did not expect that credits would no longer matter here.** They do not in the first scenario either: at 2579b1c its
longest wait is 3.5 s without them. Since 147d0fe [logins take turns](connection-storms.md), and a commit costs less. Our
reading is that a pool that is small, or slow to grow, then limits the work as credits would. With large open pools they
still matter: in `TestAFloodIsAnsweredAtThePeakAndReported` 1,331 tries a second time out without credits, and 126 with.

**The old design still fails.** With the simulator's changes (4dc34e4 and d3ba1cc) applied to eb4638d,
`TestOverloadRegionLoss` collapses: commits fall from 1,422 to 12 a second, and some ranges are never written. The same
test passes at 2579b1c, with a fifth more load. `TestLosingARegionUnderLoadEndsInNoCollapse`, which always runs, is too
mild to notice the loss of credits alone, or of spreading alone.

## On real processes

| | eb4638d | With credits |
| --- | --- | --- |
| One machine, us-east killed at 7,000/s: longest wait | 29.9 s, and some ranges never written | 3.7 s (3314070) |
| The same, cut off | 14.2 s | 3.7 s |
| 25 machines, killed or cut at 60 to 70% of the peak: longest wait | 75 s | 4.9 to 10.2 s, five runs at 13,500/s (64337c8) |
| 25 machines, 40,000/s offered where about 13,000 was held | not run | 28,500/s answered (3314070) |

## What failed, and wrong guesses

**Credits alone collapsed under a flood.** The first version gave 30,000 commits a second for 30 s at 40,000 offered on
25 machines, and then fell to 2,000, with 38,000 new connections a second. The queues were in the network, where no node
measured them, and calls that outlasted their credits made room for more. A leaseholder now counts the time that
replication takes beyond the bare round trip, a gateway reacts to late commits, and the wait for admission fell from 450
to 300 ms. We made those changes together, so we do not know which was needed.

**Shrinking too eagerly.** On machines with noisy neighbours, queues of 30 ms came and went at a steady rate, and windows
fell to half of what that rate needed. A window now shrinks only for a queue that lasts, and keeps 2.5 times the use
that lately made no queue (e0275b8).

**Fairness has a price.** Without it one region's clients got 9,500 commits a second and another's 1,600, on unequal
machines. With it they got about 6,600 and 3,700, which still misses the target of 20%. On one machine the shares were
95 to 106%. But after a region's loss the partners of the slowest machine yielded to it for five seconds, so the rule is
off while a partner is down (64337c8). In five losses before that change the longest waits were 6.7 to 13.7 s.

**Evening out the backlogs' ages made a flood oscillate.** A gateway yielded while a partner's backlog was older. But an
age follows the rate only seconds later, and the oldest of four is nearly always older than one's own. So the gateways
yielded in turn: windows swung between 48 and 1,400, and nodes used 1.2 to 1.5 of their two cores. Since 5332a28 they
compare rates, each its own of the last quarter second with its partners' of the last four. In one pair of floods of
45 s the mean rose from 8,700 to 14,100 commits a second, but the host stole a third less in the second run. The
simulator, where nothing comes in bursts, shows no oscillation and no difference. There a node that is a quarter slower
gets 75% of an equal share under both rules.

**Refusing at once while a range has no leaseholder** (05acfa4, undone in 20e4a22). We guessed that held connections made
failover slow under TLS. It did not help, and on 25 machines its 30,000 refusals a second stopped one machine's replication.

**Our own monitoring caused the first two failures on 25 machines,** or at least they ended with it. It read `/metrics`
from every node each second, which walked all 60,000 ranges. `/metrics?scope=node` came of that.

## What is still missed

At f558196, fifteen losses at 70% of the peak and one flood [met every target](results/2027-01-01-losses.md).

- **The goal of no wait over 2 s.** The longest waits were 3.3 to 5.4 s. After the elections, the backlog and the write to
  every range still have to be committed with the spare capacity.
- **TLS adds about a second,** and more near the peak. Calls that meet the dead region hold all of the clients'
  connections, so the clients open thousands more. See [connection storms](connection-storms.md).
- **"Normal" near the peak.** With a region gone the network alone gives a p99 of about 200 ms. At 96% of the peak the
  node with twice the clients has no core to spare for [the garbage collector](collector-stalls.md), and two runs of seven
  missed the target by one slow second.
- **A host that takes CPU away lowers the peak while the load stays.** With a tenth of it stolen, and two cores for each
  region, waits reached 12.8 s.
- **The slowest machines limit fairness.** On 25 unequal machines the regions' shares were not within 20% of each other.
