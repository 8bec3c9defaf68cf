# Why serial ids collapsed from a cold start, and stayed slow after a loss

**Status:** in use.

**Problem, and how we knew.** After [four loops had been ended](groups-give-way.md), this still had waits of 20.9, 22.6 and 3.3 s,
and its p99 never came back to 300 ms. We logged every renewal and lease transfer, and counted how runs ended in each second.

```sh
regionfast bench ledger --cores-per-region 2 --accounts 1000000 --lose us-east --lose-how cut --settle-for 20s \
  --schema serial --rate 3000 --memory 3GiB --ranges 2000 --duration 45s --drain 15s --lose-at 15s
```

| | What waited for what | Evidence | Change |
| --- | --- | --- | --- |
| 1 | Every node queued for the position's lock, and kept it for a trip only to find the schedule renewed. | Renewals took up to 2.3 s for a span of 1 s. Calls waited for schedules in the first 3 to 5 s. | A renewal that finds the row locked reads it again. A crowd that waits for blocks tries the schedule, and a second sequence inherits the first one's strain. |
| 2 | A refusal did not count the time of earlier runs, so it came after the client had hung up. | By reading. | It counts from the transaction's arrival. |
| 3 | A lease followed its last 128 requests, which is one gateway's burst at a table's end. | Such a lease went to eu-west 3 s after a cold start, and 369 commits were late. | On a busy range, a shift must last for 2 s. |
| 4 | An exact commit waited for its witnesses before it drew. | With us-east gone, 35% took over 280 ms, though no commit did. | The witnesses attest it, and refuse a timestamp that is below their time. The catalog is confirmed up to that timestamp. |
| 5 | After a loss, attestations rested for five times the failover. | p99 fell from 385 to 225 ms only 12 s after the cut. | Only the pair that was missed rests. |
| 6 | One garbage collection made all commits under way late, and four misses halved a gateway's calls. | Up to 450 misses, and up to 1,100 slow transfers in the next second. | Only lasting misses halve the calls, and the lead keeps up to 40 ms of margin for longer. |

## Runs of that command

These ran on a machine of 32 cores that ran nothing else. All but the last row had counters compiled in, and waited only 1 s
for the region's return. All but the last row also had some of [the changes for storms of logins](login-storms.md#a-second-attempt). Every ledger passed its check.

| Changes | Longest wait, s | Every range written, s | Normal, s | Verdict |
| --- | --- | --- | --- | --- |
| 1 and 2, on a busy host | 6.1 | 4.5 | never | missed |
| 1 to 5 | 4.8; 5.2; 4.3; 4.2 | 4.4; 4.7; 4.1; 4.3 | 23; 24; never; 19 | missed |
| All six | 4.4; 4.3 | 4.6; 4.2 | 5; 5 | met |
| **All six, as committed** | 64.2; 58.1; 4.4 | never; never; 4.1 | never; never; 6 | missed; missed; met |

In the last row the machine's cores waited for its host for 881, 633 and 0.5 s, and in the two rows before for under 2 s. The two long runs
had collapsed before the cut, and the first left 73,726 transfers unfinished. **So this load still collapses if the host takes much of the CPU.**
A search for the plain ledger's peak, to lose a region at 70% of it, did not end within 170 s on a crowded machine.

## Smaller runs

These had one core a region on a crowded machine, 100,000 accounts and 400 ranges. They show causes, and no gain.

| Changes | Transfers a second | Longest wait, s | Normal, s |
| --- | --- | --- | --- |
| None | 1,500; 1,800 (twice the data); 1,900; 1,900 | 2.6; 43.1; 7.5; 37.7 | never |
| 1 and 2, with no loss | 1,200 | not noted | |
| 1 to 3, and three forms of the held prepare, below | 700 | 3.9; 3.5; 3.0 | never |
| 1 to 4 | 700 | 3.2 | 12 |

With changes 1 to 5, regions were also cut off and brought back in turn under the load that first showed the bug. The longest waits were 3.5 s
over 24 events, and 3.2 s over 22.

**The ORM's ledger** once had a p99 of over 30 s at 2,000 a second. With changes 1 to 5, one run of `--schema orm --uniform --rate 2000` on two
cores a region had a p99 of 1.08 s. No transfer waited over 2 s, and the nodes used 44% of their cores. So that load is no overload.
We did not run the old build beside it. On one core a region, the old build had 2.8 s at 500 a second from cold, and then 1.2 s at 1,000.

## What it costs

- With one node in a region, an exact commit has two more records, even on busy cores. It does without them only while queues are long.
- After stalls or a loss, an exact commit can take up to 40 ms longer. That margin shrinks by 4 ms in 6,400 commits of its gateway.
- A busy range's lease follows a real shift up to 4 s later.
- A `setval` or a schema change commits above the exact commits that have drawn, which can lie 250 ms ahead.

## What failed, and wrong guesses

- **Holding one prepare of an exact commit back for the witnesses,** as other commits do. It needed the witnesses' own readings from the clock,
  and us-west still took two trips of 130 ms. Its p99 after the loss was 614, 386 and 427 ms in three forms. The second form took
  nodes on one machine for weak witnesses, so four commits in five missed.
- **We suspected splits of the tables' last ranges.** The runs that logged splits had none. A lease still moves once, in the first two seconds.
