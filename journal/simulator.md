# The simulator: what to check, and how to know that it can fail

Status: in use. This entry dates from 70df0a1.

**Problem.** Real processes meet a rare interleaving once in hours and never again. We wanted 100,000 runs that replay, so a run had to cost well
under a second, and its verdict had to be exact without a search.

## Checking the history

| Option | Why not, or why |
| --- | --- |
| Search for a serial order | Adds commute and leave no trace of their order, and each ambiguous commit doubles the search. Not built. |
| Give each transaction a receipt row | It would make every transaction span two ranges, and hide the paths for one. Not built. |
| Replay in the order of commit timestamps, taken from the wire, and fit readers in greedily | Linear. The timestamps only suggest an order; the clients' record decides. Chosen. |

The history alone is blunt: a commit that is announced a few milliseconds early shows only if someone reads that row in that gap. So the run also
watches the wire and the leases. With no commit wait, or with a vote while bound, it is those checks that speak first.

## Making it replay, and cheap

Pebble compacts in the background, and `Size` feeds the directory, so the store has a `Repeatable` mode that compacts inside `Flush`. `MemFS` picks
unsynced blocks in map order, so a crash keeps all of them or none; torn writes are left to the log's own tests. Forty seeds, run twice, gave
equal hashes. The first version cost 0.14 s of CPU a seed (1,500 seeds, 204 s), so we tuned nothing and spent the room on more clients.

## What each step found

| Version | Seeds | Failed | What was behind them |
| --- | --- | --- | --- |
| First | 48 | 4 | a blind write's lost conditions; a wipe beyond the promises |
| After that | 1,500 | 46 | polls of the wrong voters, the founder's old copy, stalled handovers |
| After those | 2,500 | 9 | an unreachable floor, a missed split, four voters |
| With up to 24 clients and cuts of one kind of traffic | 4,000 | 23 | declines on collected rows |
| With clients that go on after an error | 3,000 | 2 | a mixed read-only commit |
| With torn copies | 4,000 | 3 | a log without rows; a record that outlived its leases |
| The same, after those | 16,000 | 4 | a `Get` after a decline, a learner's floor, endless handovers, a region lost while a slot moved |

Ten of the fifteen [bugs](bugs.md) that were mended were ranges that stayed down, and five were in the way back from an old disk. A new kind of fault or statement
found more for its cost than more seeds did, but the last row is seeds alone.

## Wrong guesses, and what planted bugs showed

- We took 5,000 nearly clean seeds for coverage. A review then found seven bugs that they had missed. The clients never named a key twice in a call
  and never went on after an error, and nothing compared a leader's idea of its support with its followers'.
- Partitions seldom tempt a deposed leader, because they take its time away too. Cutting everything *but* the clock does.
- Eight of the first 49 planted bugs went unnoticed. For "an outcome raises the mark" and "prepares wait only for younger records", random load
  never made the interleaving in 200 seeds; scripts with exact delays do.
- Two were dropped, as something else hides them here. A handover that does not wait for its mark is covered by the election's two trips (an assertion now watches it, and it is planted again), and a cold
  start without its jump by the ceiling (the clock's own tests catch that one). A third, "a follower that lost entries starts a new term", was caught
  until catching up was rewritten, and is not now.
- An acknowledgement before the sync took 486 random seeds to show, and a recovery that does not wait 546 and 1,069. A thousand clean seeds say little.
- Random runs write small rows, so a follower is nearly always sent all that it lacks in one append. Figure 8 of Raft's paper needs an entry that fills one; the
  scenario for it (`replicate_test.go`) at once found a follower that was never caught up. 7,500 seeds with the limits of an append, of the window and of
  catching up cut to a few hundred bytes or less then found nothing more.
- Some failures were the simulator's: wiping the holder of three slots, losing a region that held a majority, and judging a statement whose client had
  died before it returned. Those were mended in the faults and in the record, and no limit was loosened.

## Checking rules as they apply

Status: in use. This part dates from 85308f66, before replication, apply and storage were rewritten.

**Problem, and how we knew.** A review planted 19 mistakes that such a rewrite might make. CI's 30 seeds caught nine.
Seven passed 200 seeds, and a gateway that took two of five acknowledgements for a commit passed 500. The simulator
waited for a mistake to reach a client, which takes several faults in a row, and recovery from old disks mends many on
the way. The unit tests that caught the rest go with the code that they were written for.

**Where the checks get their facts.** They must outlive the rewrite, and must not take a node's word for what is synced.

| Option | Why not, or why |
| --- | --- |
| Decode the replicas' messages on the network | Their format is what the rewrite changes. Not built. Gateways' requests and replies are still read there. |
| Open a copy of the synced disk at each check | The most faithful, but a replay of the log for each acknowledgement. Not built. |
| Ask the log how far it is durable | A log that skips its fsync would vouch for itself. Not built. |
| Scan each file as its sync returns (`raftlog.Scan`) | Each record is decoded once more, and only when the disk has it. Chosen. |
| Seven calls in Raft's own terms (`observe.Observer`) | Any implementation has those steps. A server pays a comparison with nil. Chosen. |
| Flush rows after random batches | Real flushes would then hide a log that is cut too soon. Not built. |
| Keep the unflushed batches, and redo a prefix at a crash (`mvcc.Watcher`) | It costs only at a crash. Chosen. It gives up beyond 500 KiB, where Pebble may have flushed by itself. |

Looking draws no random number. What a crash keeps has dice of its own, so the faults of a seed are not reshuffled.

**Results.** These are the seeds of CI's 200 that fail with each mistake (`mistakes_test.go`). The review's source was
not kept, so each was written again from its description. The last two are new, to show that those checks can fail.

| Mistake | The review | Now | The first failure |
| --- | --- | --- | --- |
| No fsync | in 30 | 200 | a vote is not synced |
| The log is cut before the flush | in 30 | 194 | the log's cut |
| A flush misses the batch | in 30 | 200 | the log's cut |
| A read misses the batch | in 30 | 79 | the history |
| A checkpoint has no outcomes | in 30 | 28 | two outcomes |
| A checkpoint has no records | in 30 | 185 | replicas differ at an index |
| A split drops the outcomes | in 30 | 12 | two outcomes |
| A buffer is reused | in 30 | 200 | a malformed entry |
| A follower skips deletions | in 30 | 148 | replicas differ at an index |
| A vote is not stored | seed 48 | 190 | a vote is not synced |
| A follower acknowledges before its sync | seed 76 | 195 | an acknowledgement is not synced |
| A vote is sent before its sync | not in 200 | 190 | a vote is not synced |
| A vote goes to a shorter log | not in 200 | 19 | the voter's log is longer |
| An append ignores the previous term | not in 200 | 22 | an uncommitted entry is applied |
| An old term is committed by counting | not in 200 | 13 | the entry's term |
| A gateway counts acknowledgements of any term | not in 200 | **0** | masked: see below |
| A second outcome overrides the first | not in 200 | **3** | two outcomes |
| State is written before its rows | not in 200 | 187 | the stored state |
| A gateway takes two of five for a commit | not in 500 | 120 | the commit is not on a majority |
| A lease begins a second too low | | 153 | leases share a timestamp |
| A leader commits with a minority | | 152 | the entry is not on a majority |

Three in 200 is little room. After a change to the code, about one set of 200 seeds in twenty would miss that one.

**The masked mistake.** A gateway counts acknowledgements by the id of its request. Each copy that it sends has a new id
(`Router.send`), and the network delivers a message at most once, so one id becomes at most one entry. All that it counts
are then of one term and index. The simulator does repeat resent prepares, which a server's network never does. Even so,
the mark "one prepare is acknowledged as two entries" was not reached in 3,000 seeds. If a rewrite lets copies share an
id, the mistake is no longer masked, and the mark will show that. Until then a unit test in `route` keeps the comparison.

**What failed, and wrong guesses.**

- Our form of the log that is cut too soon passed 200 seeds with all the other checks in. A restart finds rows older than
  its log, takes them for a torn copy, and fetches a snapshot. Only a check of the cut itself sees it.
- The first duels cut off a leader's appends, and caused no election at all, since a lease rests on the nodes' liveness.
  Before that was noticed, we had also set the filter one event too late, after the first append had left. The mark "an
  append follows the last index, in another term" showed both: 0, 3, and at last 159 hits in 200 seeds of duels.
- That case needs a leader that restarts with an entry of its own, misses the whole next term, and votes in the one after.
  Random faults reached it in none of 400 seeds, so duels aim at it.
- A second outcome is logged only when a leader has forgotten the first and a follower has not. Copies of requests that
  come about then took its mark from 8 hits in 300 seeds to 1,019 in 3,000, but its mistake only from 2 seeds to 3.
- "A follower has synced its leader's term" failed in 7 seeds of 100. The term had come with a snapshot, and was durable
  in the rows and in the log's base. The check now allows for that.
- "One vote for each term" failed in seed 400000917. A candidate's requests had reached no disk that survived, and its own
  disk was then put back to an old copy. No recovery can know of that vote, and nothing can count it. A second vote is now
  allowed only if the voter and the first candidate have both lost the term with a disk, and that candidate never led it.
- Bursts on ranges of 6 KiB split them for ever, so the cluster was never whole (seed 400001863). It was, once the bursts
  were stopped. Those seeds now have ranges of 1.2 MiB.

The new checks found no bug in the database. Of seeds 410000001 to 410003000, one failed an older check: in 410001809 a
distant node with two seats of time did not notice that its clock had [stood still](stopped-clocks.md) for 100 ms.

Five marks were reached once or never in 3,000 seeds, and `marks_test.go` lists them.

**Cost.** A seed took 0.37 s of CPU, and takes 0.55 s with the checks, the duels and the bursts. CI runs 200 seeds where
it ran 30. The whole package went from about 510 s of CPU to 640 s, each measured once on a busy machine.

**Verdicts that could not fail.** `knownbug.Allow` passed whether or not its bug showed, and is gone. Its three tests in
the simulator now try seeds until the bug shows. Of 96 seeds, 26 showed the lossy links, 4 the pauses on hot rows and 2
the old voters, so they give up after 160, 480 and 1,600.
