# Hot rows that have nothing to do with each other commit apart

**Status:** in use since f945b56. `kv/txn/seal.go` divides a batch, `conflicts.go` finds who depends on whom, and
`turn.go` has the queues. Read [group commit](group-commit.md) first.

## The problem, and how we knew

The first version of group commit had one sequence of groups for the whole cluster, and one turn for running members.
A group shares one fate, so whatever had one row's group refused or delayed hit every other hot row too. A cluster with
two applications would have let each stall the other.

`TestGroupsOnOtherRowsAreNotDelayed` has five clients on row A and five on row B, and makes trouble on A only. These are
the waits on B, in simulated time, over four seeds:

| Trouble on A | One sequence: median; longest | Independent groups |
| --- | --- | --- |
| An interactive client keeps locking it | 502 ms; 555 ms | 109 ms; 137 ms |
| Its range takes no prepare for 4 s | 6.3 s; 6.4 s | 109 ms; 317 ms |
| Forty members that each compute for 15 ms | 333 to 522 ms; 608 ms | 112 ms; 138 ms |

## The options

| Option | Verdict |
| --- | --- |
| An executor for each set of tables | Not built. Two accounts of one table would still share their fate. |
| Lanes: each hot row belongs to one sequence, and lanes merge when a member uses both | Not built. Two accounts at 500/s each share a cold payer about four times a second, so lanes need a guess about when to merge, and another about when to split. |
| Each connected set of members commits as soon as its own predecessors have | Not built. With Zipf's skew one set has half of all members. Its predecessors would start at different moments, and it would wait for the last of them, perhaps for ever. |
| **One batch at a time, divided into connected sets when it is sealed** | Chosen. It needs no guess, and all sets stay in step. |

Members still join one serial order, with the same checks. Sealing then parts only members that do not conflict, so the
argument for serializability is unchanged. `group.add` asserts that each member saw its group's version of every row.

Three more things had been shared, and are now by row:

- **The wait for the last batch.** A group that takes three times as long as usual, and at least 250 ms, is a straggler.
  The next batch goes without the members that depend on it. A newcomer that needs its rows waits outside the batch,
  since otherwise it would hold back everyone after it on its other rows.
- **The retry of a refused group** reserves only the rows that the group wrote.
- **The turn.** A member enters a queue for each row that it contests, all at once, as in Calvin.

## What it costs, and what it gained

A cold transfer that is shipped is now a transaction of its own, with its own prepares. At 1,000/s with the standard
skew the median fell from about 257 ms (on a busy machine) to 218, and p99 stayed at 330. A refusal for a cold row now
spares the large group unless it is connected to it. [The results](results/2027-01-01-ledgers.md) have every run.

## What failed, and wrong guesses

- **Admission by row was too dear under overload.** A newcomer learns that its row is crowded only by running. At 5,000/s
  clients retried half a million times in nine seconds, and 1,800 transfers a second were left. The executor now turns
  everyone away at the door once it has spent a fifth of a core on that (672843b): 3,935 a second.
- **We expected the SQL of the serial runs to be the limit with the standard skew.** Counters showed otherwise. At
  3,000/s only one member in seventeen ran again with the turn, for 0.4 ms. At 5,000/s such a run took 1.5 to 3.5 ms. We
  put that down to the executor's mutex, which each run took a dozen times, and made look-ups take a read lock.
- **For pgledger the SQL is the limit.** Its transfer formats three ids in PL/pgSQL, with over a hundred small
  expressions. Keeping declared types and reusing closures took its allocations from 1,803 to 1,084 (5809bf9). Keeping
  the first run's ids would save more, but they would no longer rise with the running balance.

A p99 of 300 ms with the standard skew is out of reach at any rate. A client in eu-central pays 90 ms to reach the
executor, and up to two rounds of 120 ms or more, because a batch has leaseholders in every region. Only commit
dependencies between batches would remove one of those rounds.
