# A far witness attests beside a neighbour

Status: in use. The code is `addFarAttestation` in `kv/txn/commit/attest.go`, `ChooseNearAttester` in `kv/route/attesters.go`, and `server/core/attesters.go`.

**Problem, and how we knew.** With [a witness in another region](witness-in-another-region.md), a whole transaction held its nearest prepare until that witness had answered, and only then replicated it.
An independent test measured a local transfer's median at 115 ms, against 81 with near witnesses, at 5,000 a second. [Near leaseholders](near-attesters.md) could no longer attest, since a region may stop as a whole.

## The rule

A commit has two attesters in place of a round.

- **The far one** leads an empty range in the nearest other region. The commit reads one key there, which names that process, as in [attestations](attestations.md).
- **The near one** is one of the commit's own leaseholders, in the gateway's region and on another machine. Its prepare names it.

**Why that is as safe as a round.** A round ends with three readings of `Latest`, all taken after the request was read: the gateway's, a far witness's, and a third machine's. The commit has the same three.

1. Its id is the gateway's `Latest`, and no record is below the id. Each attester prepares only if it is the process that is named, and then above all that it takes to be past.
2. The commit has the highest of its records' timestamps, and no outcome but an abort until all exist. That holds whether its gateway or a recovery settles it.
3. `CanAttest` lets a pair stand only if their answers would end a round. The three are on three machines, or the cluster has only one. One is in another region. The gateway has time, and is not so new that a round would need more.
   It knows the machines from those processes' own answers to searches, and a process never changes its machine. `Attest` refuses at a node that has no time, or is too new to be a witness.
4. So if a region has stopped, the far one is right. If two machines have, one of the three is.

A refusal is still believed only after a round. If the near one's lease moves, the gateway asks for a round and sends its time, as before. Nothing that is stored or sent has a new form, and the rule waits for version 26 only because the far witness does.
`Commit` now asserts that each commit has had a round or two attesters.

**A hole in the older rule,** found by reading. Two near leaseholders could attest for a gateway that had just started, in a cluster of four, where a round would have needed the fourth node. `CanAttest` now refuses that too. No run showed a wrong order.

## When it is used

The commit must wait the far witness's `Latest` out. A commit that holds a prepare waits out the gateway's `Latest` from when the answer came. So the gain is how far that answer is behind the gateway's `Latest` on its arrival,
which each search measures. The record is spent only where that is 10 ms or more.

| A local commit, by the network alone, ms | us-east | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- | --- |
| Near witnesses | 65 | 40 | 65 | 70 | 90 |
| Holding a prepare | 95 | 70 | 105 | 100 | 120 |
| With a far attestation | 68 | 68 | 73 | 95 | 95 |
| So it is used | yes | no | yes | no | yes |

These commits hold a prepare as before:

- Those whose near leaseholders are all on the gateway's machine. With three ranges and three nodes in a region, that is one in 27.
- Those within one range. [An unsafe recovery](../docs/guarantees.md#what-recover-can-lose) keeps such a record, but may lose one whose only other participant has read.
- Those of a node that is short of CPU, or whose far witness is unwell or has just been missed, as for all attestations.
- Exact commits, which have serial ids.

## What it gains

These are simulated: the benchmark's ledger on fifteen nodes, at 3,000 transfers a second, with a beat and no cost of computing. Each is one run of a second, of all transfers, local or not.

| Median, ms | us-east | us-central | us-west | eu-west | eu-central | All | Messages | Frames |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Near witnesses | 73 | 49 | 73 | 79 | 99 | 75 | 35.9 | 16.5 |
| Holding a prepare | 103 | 78 | 112 | 107 | 128 | 108 | 39.5 | 17.3 |
| Attested wherever it gains anything, in ranges on any node | 77 | 74 | 78 | 108 | 104 | 102 | 46.4 | 18.3 |
| **Where it gains 10 ms, in the bucket's own range** | 73 | 78 | 75 | 108 | 101 | 80 | 45.4 | 17.0 |

The third run began while some of its ranges were still moving, which its last three columns show. p99 was 157 ms in all four.

One pair of runs had real processes: ten nodes on four cores of a machine with a load of 240, and one client in us-east that updated three rows of different ranges 120 times. The quickest took 101 ms before and 82 after, and the medians were 128 and 112.
There us-central and eu-west made their ranges too. An answer that has queued looks further behind, so on a busy host those regions also spend the record, until a search is answered promptly.

## What it costs

- **A fourth record for three transfers in five.** That is about six more messages for the average transfer, and no more frames. Its CPU was not measured.
- **A commit that is under way when its far witness is lost waits for that range's failover,** and is then made again. Its records keep readers of its rows waiting as long. A commit that holds a prepare waits only for a search.
  Later commits hold a prepare, as soon as the witness is overdue or an attestation is 300 ms late.
- **Empty ranges:** one for each bucket in each region that attests, and the gaps between them.

## The other options, and wrong guesses

| Option | Verdict |
| --- | --- |
| One range for each region | One node would attest for twenty gateways. |
| One for each bucket, with a random placement key | Built first. In one run a single node led all three ranges of two regions, and each prepare needed a proxy. A split now gives such a range the key of its bucket, so the gateway is itself a replica. |
| The followers' acknowledgements carry their time | [Wrong](attestations.md#the-other-options), since a recovery cannot learn what they said. |
| One record for all of a gateway's commits in a beat | Not built. A recovery would have to find it from any of them, and it would have to outlive them all. That changes the stored format. |
| A commit's own far leaseholder attests | Not built. It saves the record of one transfer in twenty. |

## An open transaction

We hoped that an ORM's transfer could make the far trip once. It made three: one for each `SELECT FOR UPDATE`, and one in its commit. The commit's is now an attestation, if the transaction has two ranges.

**The second `SELECT` cannot do without its trip,** unless the promise about `REVOKE` is weakened. Let the region stop between the two statements, for longer than the catalog's lease. A `REVOKE` must then be acknowledged
without it, since it could as well be dead. The region wakes cut off, and is in the state of one that never stopped, until it has heard from another in an exchange that began after the statement arrived.
To answer sooner shows a row under a revoked right. [The model](orm-trips.md#witnesses) says the same.

So an ordinary role pays one trip for each statement that shows it stored rows. An application that locks both accounts in one statement pays one. By the network alone:

| Added to near witnesses, ms | us-east | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- | --- |
| Two locking statements, before | 90 | 90 | 120 | 90 | 90 |
| Two, now | 63 | 90 | 88 | 90 | 65 |
| One, now | 33 | 60 | 48 | 60 | 35 |

## Tests

`sim/farattesters_test.go` stops the gateway with its region, and with its far witness. In half of the runs the gateway then dies, so that a recovery settles the commit. Five planted bugs each take one rule out.
One of them at first went unnoticed. The test compared the payment with a commit from 200 ms earlier, and a sound leaseholder's closed timestamp lifts a record above that by itself. It now compares with what another region has just seen as past.

## Left for later

- **A draw in an open transaction** waits for a round, draws at `Latest` from when that ended, and waits that out. It could draw at the witnesses' own answers, which would gain as much as an attestation does. The schedule of a sequence reads the clock in several places, and we did not change it.
- **The check of a unique key** in an ORM's INSERT needs its leaseholder, since a client may have inserted any value. It already travels while the draw is waited out, so we found no trip to take out that would change no answer.
