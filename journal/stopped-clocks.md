# A machine that stops with its clock

Status: in use.

**Problem.** A node advances the time servers' last replies by its own monotonic clock. A hypervisor can stop that clock with the machine.
The node wakes with a `Latest` that is too low by the length of the stop. [Margins](stopped-clocks-by-margins.md) covered 300 ms, and
not the order of commits. A review showed [seven kinds of wrong answer](bugs/5e2a1ea6/kb1-woken-machine-answered-by-an-old-time.md) beyond them.

## The rule

After a request has been read, its node asks two nodes on two other machines for their `Latest`, and raises its own to the highest.
Only then may the request take a timestamp. [The architecture](../docs/architecture/time.md#when-a-clock-stops) says where each path waits.

**Proof.** Call a node *right* while its `Latest` is above all that any node has seen as past. Assume that one of the three is right when it
reads its clock. Whatever was acknowledged before the request was past by then, because of commit wait. So it is below that reading, and below the
request's timestamp. Leases, read leases, the catalog's lease and a sequence's schedule are all compared with timestamps, and need no more.
The length of the stop and the speed of the network do not enter, so a stop that is too short to notice is covered too.

**Which nodes are right.** A stop only lowers the stopped node's `Earliest`, which is safe. A node that has not stopped is right by the
usual argument, that any two sets of three seats share one, unless a counter falls back. Others may then go by its old replies for two
seconds, so the node keeps its `Latest` on the former course for that long (`setbacks.go`). Two things are left inside the assumption.

- A node that takes its time anew in those seconds has no former course. With one stopped server it is out by no more than the others' skew.
- A fall that is smaller than a link's jitter is not seen. It can put a node out by no more than itself.

**Small clusters.** Three nodes must answer with one dead, so there a node may have to do with one witness. It then hears from every time server
that it has its time from. Any other node with time has a recent reply from one of those seats, so the servers name their borrowers, and the node
waits until those have lost their time (`loans.go`). A poll counts as a loan only if its sender has time, or a node that can speak but not hear would
hold the others up for ever. Questions take detours, so that one cut link holds nobody up either.

**The model.** `clock.TestWitnessesAreOnThreeMachinesInEverySmallCluster` goes through every way to put up to six nodes on machines and give
them seats, every set that a node with time can hear, and every set that can answer: 1,059,910 cases. Whoever has time finds witnesses, and they are
on three machines unless two hold most seats. That model has no time in it. The simulator found [what it missed](bugs/5e2a1ea6/kb9-small-cluster-lost-time.md).

## What cannot be done

**No answer is safe without a trip,** and that includes a stale one. Until it has heard from another machine, in an exchange that began after the request,
a woken node is in the state of one that never stopped. So a node that is cut off must refuse a stale read too. A region that is cut off as a whole still
has its own witnesses, and serves stale reads until its time ends. A cluster of one machine cannot know that it has stopped at all.

**One witness does not cover two stops,** since it may be the second. **Two do not cover three.** If a node and all who have answered it stopped together,
they are in the state of three that did not. In a cluster of five those three must answer, since the other two may be dead.

**A commit cannot have its timestamp fixed beside the check,** as commits are. Once all its records exist, recovery commits it at their highest timestamp,
whatever its gateway has learned since. So one record must wait, or [the witnesses must make records of their own](attestations.md).

**Two of three nodes must wait 2 s when the third is killed.** They are in the state of two that have stopped and woken cut off, while the third went by their old replies.

## The options

| Option | Verdict |
| --- | --- |
| Ask before every request | Right, and simplest. A transfer from us-west to eu-central would take 218 ms in place of 153. |
| **The same, but a commit that has read nothing holds back only its nearest prepare** | Built. The far prepares travel meanwhile. |
| Read at once, and hold the answer until witnesses have vouched for the old `Latest` | It would hide the trip behind a far read. But a witness reads its clock later, so vouching needs a margin and a guess at the way there. That leaves short stops open, and makes statements start again on healthy clocks. |
| An empty record in ranges that two other machines lead | [Built later](attestations.md), for regions of one node. |
| A veto by the gateway or the followers | Not built. It alone would make a commit free. Recovery must then tell whether a dead gateway had answered, so replicas must keep when each record arrived, and recoveries must agree through the anchor's log. That changes the stored format and the rule of atomic commit. |
| Commit low, and refuse snapshots between the low timestamp and the true one | It would not stop a commit under a revoked right, and the change feed would have the wrong order. |

A witness whose own polls are slow has a `Latest` that is far ahead. So an answer that is over 5 ms ahead counts only after 200 ms, and others are asked meanwhile.
A node asks one spare witness too. Without it, the loss of us-east held every other region up until a search had ended.

## What it costs

These are from before [attestations](attestations.md#what-it-costs). They are of real processes in five regions, on a quiet machine of 32 cores. The two builds took turns. A cell has the median of three runs, and the worst in brackets.

```sh
regionfast bench ledger --nodes-per-region N --accounts 20000 --duration 7s --warm-up 2s --memory 1GiB --rate 2000
```

| ms | 1 node in a region: 5e2a1ea6 | With witnesses | 3 nodes: 5e2a1ea6 | With witnesses |
| --- | --- | --- | --- | --- |
| A transfer, p50 | 73.9 (74.1) | 142.8 (142.8) | 74.6 (74.8) | 74.9 (75.3) |
| A transfer, p99 | 158.2 (158.5) | 198.9 (199.2) | 158.7 (159.0) | 158.5 (158.5) |
| A transfer across regions, p50 | 101.9 (102.0) | 144.1 (144.4) | 102.7 (103.0) | 102.7 (102.8) |
| A local read of a quiet row, p50 | 0.6 (0.6) | 72.4 (72.6) | 1.1 (1.1) | 1.8 (1.8) |
| CPU for a transfer and its read | 1.68 (1.70) | 1.67 (1.80) | 3.59 (3.74) | 4.25 (4.30) |
| An ORM's transfer, p50, with `--schema orm --rate 100` | 249 (253) | 688 (760) | 2,683 (2,814) | 2,396 (2,609) |
| The same, p99 | 1,890 (2,245) | 4,571 (6,865) | 8,110 (12,567) | 7,029 (8,086) |

With three nodes each had 270 requests a second, so nearly every request had a round of its own. Busier nodes share more. The ORM's rows are of a cluster's first
nine seconds, in which neither build held the rate. Its steady state and the peak were not measured.

**A region's loss, with one node in a region.** These are simulated, on slow cores, under six seeds. The survivors' witnesses are then up to 130 ms away, so their p99 is about 300 ms, where it was 190.

| Until the last range took a write | 5e2a1ea6 | With witnesses |
| --- | --- | --- |
| At 70% of the old peak | 6.7 to 8.6 s | 8.3 to 10.2 s |
| At half of it, which is the README's limit | not run | 5.6 to 7.3 s |
| With CPU to spare, in random runs: median, p99 | 1.6 s, 2.3 s | 1.7 s, 2.4 s |

So such a cluster needs more headroom. `TestLosingARegionUnderLoadEndsInNoCollapse` and `TestSurvivorsOfALossAtThePeakGoOnCommitting` missed a limit
under two seeds and one seed of six, and at first ran without witnesses. They [have them again](attestations.md#a-loss-at-the-peak). `TestLosingARegionOfWitnessesUnderLoadStopsNoRangeFor10s` is the second row.

`--clocks-never-stop` leaves the witnesses out, for machines that cannot be stopped. It has no margins either.

## What failed, and wrong guesses

- **The first build collapsed in a flood.** The wait for witnesses did not count towards the 700 ms within which an overloaded node refuses a read. Clients
  timed out and connected again, and no transfer was answered. It counts now, and a request takes its moment before it queues for admission.
- **Fewer rounds did not help a region's loss.** The guess was that their CPU slowed it. With three rounds in a trip in place of eight, it got worse.
  The longer waits do it, by way of more connections and more timeouts.
- **A witness without time first answered with its counter.** After a stop of 152 s that put a keeper's `Latest` 152 s ahead of its own time, and no range had a lease.
- **Restarting a time server whose node's `Latest` had run ahead** mended that, but left a single node ahead. An interval of over 4 s is now no time at all.
- **Three stops of 4 ms in a row** left three counters behind, each by less than the 5 ms at which a server started again. It now does so as soon as it is provably behind.
- Nine of the first 500 seeds with long stops failed. One was a wrong order, which the loans mend, and one was the keeper above. In the other seven the simulator
  asked too much. It held a rerun to what was acknowledged after its order had arrived, and it bounded the bare `Latest` of nodes that the assumption counts as stopped.

- Of 5,200 later seeds of `-episode migrations`, five failed. Four were three [faults in small clusters](bugs/5e2a1ea6/kb9-small-cluster-lost-time.md), which are mended,
  and one was another rerun. So more such runs may find more. A seed costs 1.7 s of CPU.

## What the simulator allows

The check of the history allows nothing. One or two machines stop, for 1 ms to 3 minutes, in clusters of any size, and a third of them wake cut off.
In a quarter of the seeds all the nodes of a region are one machine.

The check of each node's bare `Latest` still makes allowances (`sim/migrations.go`), since a stopped node is wrong by nature. They are the assumption in numbers:
a stopped node gets its time back within 2 s, or 4 s if two have stopped, and the others are right to within 1 ms.

Scripted scenarios have witnesses under all their seeds. Eight that count trips allow for the one to the witnesses where they read, and also run without them, at their old limits.
A third of the random runs without stops have none, so that their races are those of a region with near witnesses.
