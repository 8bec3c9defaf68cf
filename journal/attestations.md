# Witnesses that take part in a commit

Status: in use, where each region has one node.

**Problem.** [A commit held its nearest prepare back](stopped-clocks.md) until its witnesses had answered, and only then replicated it. With one node in a
region that is two trips in a row. A payment from eu-central took 193 ms in place of 95, and an independent case that needs under 130 ms failed.

## The rule

A commit reads one key in each of two empty ranges, which its two witnesses lead. The key names the witness's process. Only that process prepares it,
at a timestamp above all that it takes to be past.

**Proof.** A commit has the highest of its records' timestamps, whoever settles it. It has no outcome but an abort until both witnesses have made their records,
and they made them after the request was read. Its id is the gateway's own `Latest`. So it is above three readings of three machines, which is all that a round gave.
Recovery and the stored format are unchanged. A refusal is still believed only after a round.

## The hub

A witness reads its clock half a trip later than the gateway, and the commit must wait that timestamp out. From eu-central that is 45 ms to us-east, 32 ms by which
that node's `Latest` is ahead, and 45 ms by which the gateway's `Earliest` is behind. No rule that goes by `Latest` can do better, unless it assumes that links are as long out as back.
It measured 128 to 131 ms.

But us-east is 32 ms ahead only because somebody might go by us-west and both European seats, which nobody does while us-east answers. So each time server names its two
nearest others. Whoever goes by three replies that all name one seat takes 30 ms off its `Earliest`. A node's own seat and its two nearest never have such a name in common.

**Proof.** Let all four others name the hub. An `Earliest` that goes by the hub's reply is below its counter. Any other is 30 ms below what `Latest` bounds. A server pledges a name
only once its replies without it have expired, and keeps it for as long as the hub relies on that. `clock.TestAHubAttestsAboveAllThatIsPast` models this with counters 100 ms apart
and ways that take no time. It failed with any of those three rules taken out. The simulator holds a hub's bound to the same check as `Latest`.

| A local commit, by the network alone, ms | us-east | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- | --- |
| Without witnesses | 65 | 40 | 65 | 70 | 90 |
| Holding a prepare | 130 | 80 | 130 | 140 | 180 |
| With attestations | 97 | 72 | 97 | 102 | 122 |
| And a hub | 97 | 72 | 67 | 95 | 95 |

The payment from eu-central then measured 103 ms.

## The other options

| Option | Verdict |
| --- | --- |
| The gateway checks its timestamp afterwards, and withholds its answer if it was too low | Wrong. If the gateway then dies, recovery commits at the low timestamp. |
| The followers' acknowledgements carry their `Latest` | The same, since recovery cannot learn what they said. |
| Witnesses remember a veto | With the gateway and one witness gone, recovery must commit, as the client may have been answered. Each witness's word must so be on a majority, which is a record. |
| Recovery commits at a fresh timestamp | The client may have been answered at the old one, and a later commit may lie between the two. |
| Hold the prepare for the nearer witness alone | It covers one stop. |
| Records in whatever ranges the witnesses lead | A small cluster may have all its leases on one node. |
| Make the ranges when a commit first wants them | Built. The first commits were slow, and leases moved in the middle of a load. |

## What it costs

These are of `regionfast bench ledger` on real processes, on a quiet machine of 32 cores. The builds took turns, and each cell is the median of three runs.

| ms | 1 node in a region: 5e2a1ea6 | With attestations | 3 nodes: 5e2a1ea6 | With attestations |
| --- | --- | --- | --- | --- |
| A transfer, p50 | 74 | 101 | 75 | 75 |
| A transfer, p99 | 158 | 172 | 160 | 160 |
| A local read, p50 | 0.6 | 73 | 1.1 | 1.8 |
| An ORM's transfer, p50 | 213 | 698 | 210 | not measured |
| The same, p99 | 297 | 5,857, and 10,863 at worst | not measured | not measured |

- **A commit from us-east takes 97 ms on the network alone.** `checks/clauses` allows it 100 ms in all (D19), and measured 102 to 116 ms, so that check fails there. The other four regions pass it in all
  eight forms. A plain read before the writes at first waited for witnesses, since a scan asked for its snapshot. It now defers that.
- **Two more records.** A node does without them from 60% of its cores until it is below 30%, and while its work queues. It then holds a prepare as before.
- **A commit that is under way waits for its witness's failover,** and is then made again. Later ones hold a prepare instead, once an attestation is 300 ms late.
- **Up to six empty ranges.** Some scenarios count all ranges, filter by shard, or fill a link to a measure, so they run without those, and with witnesses.
  One of them fails with those ranges, under one seed of 60: a lone reader of 1 MB on a link of 200 kB/s gets `57P03`, as its leaseholder calls itself sick. That is not mended.

## A loss at the peak

With witnesses `TestSurvivorsOfALossAtThePeakGoOnCommitting` failed before its region was even lost. Rounds take about 4% of such slow cores, and the longer waits need more
connections. Transactions then outlasted their clients' second, and the nodes lost their connections. Admission never engaged, since its window could not fall below 48.

| Change, each on top of the last | Transfers a second, where 141 are needed | Seeds that met both limits |
| --- | --- | --- |
| No witnesses | 184 to 194 | 5 of 5 |
| Witnesses, and no attestations | 110 to 151 | 2 of 5 |
| The early look-up of an idempotency key waits for no witness | 149 to 169 | 3 of 5 |
| Attestations, and a node of one core may go down to 24 calls, if no more end within 300 ms | 134 to 178 | 7 of 10 |
| **A starved node counts as busy, and so asks for no attestations** | 142 to 180 | 9 of 10 |

So the test has little margin. Seed 8 still takes over 20 s to drain its backlog. A fixed floor of 24 answered too few in a flood, and one of 16 was no better.
`TestLosingARegionUnderLoadEndsInNoCollapse` met its limits under five seeds of five, with the last range written after 6.5 to 7.9 s.

Wrong guesses: fewer rounds, fewer searches, no spare witness, and taking a wide witness's answer sooner all changed nothing, or made it worse.
