# Why transfers with serial ids stayed collapsed

**Status:** in use. A region's loss or return no longer starts a collapse. [The next entry](cold-starts-of-serial-ids.md) has the cold start.

**Problem, and how we knew.** With `bigserial` keys and busy accounts, transfers waited 12 s or for good after a region was lost or came
back, at 600 a second: see [Z1](bugs/5e2a1ea6/z1-serial-ids-collapse.md). We counted how each run ended, second by second.
There were four loops, and each showed only once the one before it was gone.

| What fed itself | Evidence | Change |
| --- | --- | --- |
| Exact commits refuse groups, whose recalls refuse exact commits, which are then shipped. | 252 shipments went with 10,205 misses. | The executor sends back a member that could commit exactly, up to three times, unless members that must see one of its rows have met there within 500 ms. |
| The calls that had waited for a schedule ran at once, so the next renewal outlasted its span. | Renewals took 1 to 2.2 s, for a span of 1.07 s. Up to 5,000 calls a second found no turn. | A strained schedule is renewed 2 s earlier, for 10 s. Its waiters hold no credit, and a crowd of them is refused after 600 ms. |
| A run that missed ran again on overdraft, and one that had waited for its credit was late and passed it on. | 1,000 to 2,000 misses a second, and no commit in most seconds. | A rerun queues for credits, and one that has just got them keeps them. Lateness that is not a transaction's own leads to locks only after 24 misses. |
| Windows stayed at over 1,000, since their queues were short enough for any other commit. | 2,000 to 4,000 late prepares a second, with queues of 7 to 27 ms. | Such misses halve the gateway's calls, down to 128. |

A crowd of 48 calls also starts a schedule at the first sign of another node.

## At 600 a second

Five nodes shared eight cores, of which the host took up to 45%. Regions were cut off and brought back in turn, until a wait passed 10 s.

| Build | Longest wait in each run, s |
| --- | --- |
| 5e2a1ea6 | 22.9, at the fourth event; 11.7, at the first |
| The first two changes | 34.6, at the twelfth; 36.4, at the second |
| The first three | 5.2, over 24 events |
| **All four,** and witnesses | 9.9, over 22 events |

The second and third builds also had the rule for late records, below. In the last run two returns took 9.9 and 7.7 s, and no other event over 3.3 s.
A compiler and other tests shared its cores.

## At 3,000 a second

These ran on a quiet machine of 32 cores, with the counters compiled in. Every ledger passed its check. The load starts cold, 18 s before the cut.

```sh
regionfast bench ledger --cores-per-region 2 --accounts 1000000 --lose us-east --lose-how cut --settle-for 20s \
  --schema serial --rate 3000 --memory 3GiB --ranges 2000 --duration 45s --drain 15s --lose-at 15s
```

| Build | Longest wait, s | Every range written after, s |
| --- | --- | --- |
| 5e2a1ea6, as its review measured it | 44.7; 25.8; 35.4 | |
| The first change | 39.3; 42.3; 21.6 | 18.5; 16.7; 7.3 |
| The first three | 35.6; 4.4 | 21.8; 4.4 |
| Those, and the rule for late records | 4.2 | 4.2 |
| **All four,** and [witnesses](stopped-clocks.md) | 20.9; 22.6; 3.3 | 7.0; 8.0; 3.1 |

**Every one of our runs with a long wait had collapsed from its cold start, before the cut.** With all four changes such a run committed
350 to 2,800 a second until the cut, and had no backlog 10 s after it. None of those three met the verdict. The last missed only
because its p99 never counted as normal again. We suspect the trip to the witnesses, and have not shown it.

## What was not kept, and wrong guesses

- **We took the first loop for the only one.** Ending it alone changed nothing at 3,000 a second.
- **The rule for late records** is that of 128b7871, which judges such a record by its own keys. Witnesses remove
  [the reason for undoing it](bugs/new-late-exact-record.md). But at 600 a second it saved one late record in twenty, and one good run is
  too little for a rule that order rests on.
- In the first five seconds of a cold start, clients still time out and connect again, up to 2,600 a second. We did not find out where
  those runs wait. That is the next thing to count.
