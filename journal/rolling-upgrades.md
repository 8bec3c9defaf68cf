# One cluster version that only rises

**Problem, and how we knew.** Every upgrade so far needed all nodes to stop, for about 10 s with five nodes. Going back meant
restoring a backup, and a trial lost all 4,683 transfers since the upgrade. A review of cb830dda found what stood in the way.
No encoder knew what the cluster could read. Kinds, statuses and ports were positions in lists. A message that could not be
parsed dropped all behind it. A replica skipped an unknown command. One function encoded both requests and prepared records.
A rewrite of a catalog object dropped its unknown fields.

## The last incompatible change

| Question | Choice | Why not the other |
| --- | --- | --- |
| `rpc.Shards` | It stays part of the protocol. The shards' ports begin at 128. | Announcements of closed timestamps are numbered for each pair of shards, and a receiver would have to cut every batch apart. |
| Unknown fields of the catalog | A rewrite carries them over by comparing three JSON trees: the old row, the old row as this binary understands it, and the new row. | A field for the rest in each of some twenty structs would be forgotten in the next one. To refuse the rewrite would lock a table for good if an old build had left a retired field in it. |

## Lengths, and a request's own form

A message that cannot be parsed now costs only itself, and is counted. A footprint has one form in a request, and another in a record.

| Question | Choice | Why not the other |
| --- | --- | --- |
| Lengths | One varint before each reply and each replica's message. The writer reserves one byte, and moves a message of 128 bytes or more. | Two fixed bytes would spare the move, but cost every acknowledgement a second byte. |
| A length for requests | None. A request travels alone, so the transport's length is its own. Its first byte is zero, which no length is. | It would cost a byte or two and protect nothing. |
| Bytes after a message's last field | They make it unreadable. | To pass over them would let a field be added without the gate, and be ignored in silence. |
| Requests and records | The stored form stays. A request has a new one, with a set of flags for each item. | Two copies of one form would have gained nothing today. |

`BenchmarkReplication` with 3,000 ranges gave these for a prepare and its outcome on five replicas. The machine was busy, so the
four alternating runs show only that there is no large cost.

| | CPU, µs | Requests, bytes | Replies, bytes | Between replicas, bytes | Allocations |
| --- | --- | --- | --- | --- | --- |
| Without | 37.3; 47.2; 46.5; 43.1 | 215 | 32 | 930 | 33 |
| With | 43.2; 42.7; 42.3; 43.4 | 207 | 34 | 943 | 33 |

**What failed at first.** The change was held back as a patch, since two tests of `sim` then missed their limits at their one seed.
`TestLosingARegionUnderLoadEndsInNoCollapse` has a p99 of 303 ms in its last seconds, and allows 300.
`TestSurvivorsOfALossAtThePeakGoOnCommitting` commits 136 transfers a second, needs 141, and is not normal again in time. The patch reaches them
only through the 8 ns that a simulated link takes for a byte, after which a run goes another way. Both also fail without it, at other seeds:

| Failures at seeds 1 to 12 | `EndsInNoCollapse` | `GoOnCommitting` | Mean commits a second in the latter |
| --- | --- | --- | --- |
| Without | 1 | 1 | 168 |
| With | 2 | 3 | 165 |

So many runs cannot tell the two apart. The system has little margin there: after the loss its p99 stays at 290 to 303 ms, and
[logins that are given up](logins-after-a-loss.md) keep an overload going. We found no fix for either, and did not vary the bytes until
the seed passed. The change went in once the causes of that narrow margin had been mended.

## The version

| Option | Verdict |
| --- | --- |
| A version for each connection | It cannot serve: a log entry is encoded once for all followers, and stays on the disk. |
| The version in the gossiped table of members | Two operators, or a node that goes back, would race with no transaction to order them. |
| Two phases, in which every node first pledges never to go back | It closes the race below, but cannot finalize while a node is down. |
| **A row for the version, and a row for each node's report** | Finalizing is one transaction. |

A node notes the version in its folder before it uses it, and tells it in every handshake. So a node that joins or comes back has
noted it before it takes a message. A node polls the row only while its binary is ahead of the cluster, so a settled cluster pays
one read for each start of a node, and nothing else.

**The race that remains.** A node can be given its old binary between its report and `finalize`. If it is connected, `finalize`
sees that from the handshake and refuses. Otherwise the version rises, and the node stops when it hears of that, from the row or
from a peer. Until then it drops the new messages, and stops at a new command. It loses nothing, and serves again with the new binary.

[Expressions and time zones](rolling-expressions.md) came later. The simulator raises the version amid its faults, in 10 of its test's 12 runs,
but its two binaries are the same code. Only `TestReleases` and `bench upgrade` mix builds that differ.

## Backups and the archive

| Who chooses the format | Verdict |
| --- | --- |
| The command, from `upgrade status` | An archiver runs for months, and would have to ask again and again. |
| The node, from its gate | A gate lags by up to a second. Another node may have written a new form by then, which would get the old format's number. |
| **The node, from the version's row, which it reads after the backup's timestamp or the segment's changes** | It costs a read only while an upgrade is under way. |

A restore into a cluster that is being upgraded is refused. Such a cluster is empty, so it loses nothing by finalizing first.

## Fifteen nodes under load

`regionfast bench upgrade` took 15 nodes with TLS to the tests' next release. The table of entries, which every transfer writes, had an index on a day in a zone
that this release changes. So the last stage rebuilds that index and switches the rules. No transfer failed in any run, and every answer was right.
Each cell has the p99 in ms, and the longest wait in s. The targets are 250 and 1.

| Machine, and transfers a second | Before | Forward | Back | Forward again | Finalizing |
| --- | --- | --- | --- | --- | --- |
| 8 cores of a busy one, 500 | **268**, 0.59 | 193, 0.57 | 195, 0.64 | 190, 0.71 | **638**, **1.19** |
| The same, far busier | **314**, 0.58 | **334**, **1.59** | 188, 0.56 | 182, 0.66 | **911**, **1.62** |
| A quiet one of 32 cores, 2,000 | **276**, 0.57 | 176, 0.67 | not run | not run | **449**, 0.68 |

A roll takes about 10 s for each node, of which the drain and the restart are under 3. The rest passes until `status` shows no degraded range.
The ten seconds before the roll follow the CREATE INDEX at once. [The next section](#from-the-real-010) says why they miss the target. We did not find the cause of the one wait of 1.59 s in a roll.

**What stands in the way.** Finalizing takes 13 to 16 s here, and misses the p99 in every run. It is four schema changes of the busiest table and a build. Writers of a table
wait for a few trips between regions at the last of those, as at the end of any `REINDEX`. We did not measure the share of each step, nor this stage on 15 nodes with nothing to rebuild.
With one node in a region, a restart sends that region's clients abroad, and the p99 of a roll was 320 to 670 ms on the busy machine.

## From the real 0.1.0

**The rolls meet the targets, but for one wait.** Three runs with the index above went from 0.1.0 to the tests' next release at 1,000 transfers a second, side by side on ten cores each of a quiet
machine. [The nine rolls](../docs/benchmarks.md#upgrading) had a p99 of 173 to 178 ms, and no wait over 0.66 s. The three clusters used 23 cores on average, and the machine's
cores waited 322 s in all for their host's.

Three more runs had the plain ledger, in which nothing is rebuilt, and their cores waited 17 s. Every stage had a p99 of 162 to 169 ms, finalizing too. But in one of their nine rolls a transfer
waited 1.31 s, where the other eight had none over 0.68 s. Each of these runs had one or two attempts that got no answer for a second, and the example that each report gave was at a node in us-west.
We did not keep the nodes' logs, and do not know the cause.

**Finalizing misses them if it rebuilds an index that every transfer writes:** 590 to 910 ms, and waits of up to 2.3 s. Some nodes then refused work with `53000`. We followed
two shorter runs on eight cores of a busy machine, in steps of half a second, and polled `regionfast.ranges` in the second of them.

| Seconds after `finalize` | What happened | p50, ms | Worst p99, ms |
| --- | --- | --- | --- |
| 0 to 6 | Writers begin to keep the copy, which has no ranges of its own yet. | 107 to 200, from 85 | 608 |
| 6 to 9 | The copy is cut into about nine ranges. | 118 to 213 | 679 |
| 9 to 11 | The switch. It is a schema change for which the table's writers wait. | up to 636 | 977 |
| 11 to 20 | The copy splits three times more, and settles. | about 105 | 602 |

The same splits, and the moves of their leases to the regions that write them, explain the ten seconds *before* the roll, which follow CREATE INDEX. Their
p99 was 288 to 343 ms, with no upgrade under way. In the shorter runs it was 168 to 180 ms once the ranges had settled.

We mended neither. In a stage of 20 s, a p99 of 250 ms allows all writers to be held up for 0.2 s in all, and either cause uses more than that alone.

| What would help | What it needs |
| --- | --- |
| The copy begins with the splits and leaseholders of its index | A way to place leases ahead of traffic, without giving the ranges a home. REINDEX would gain too. |
| A switch for which nobody waits | The old entries must be kept up until no node has the old catalog, and be dropped in a later step. That is a new state of an index, which another node must be able to take over. |

**`.ci/roll`** went from 0.1.0 to a2d6dd99 at 500 transfers a second, on eight cores of a busy machine, and met every target. Its rolls had a p99 of 205 to 237 ms, and no wait over 0.73 s.

**The manual, as it is written.** [A script](results/upgrade-by-the-manual.py) takes its commands from `docs/upgrading.md`. It runs them on seven nodes with TLS, behind the example's HAProxy,
with an archiver and eight clients. The nodes had no delays between them, and a script stood for systemd.

| Step | Payments | Sent again | Longest wait, s | Acknowledged and missing |
| --- | --- | --- | --- | --- |
| 0.1.0 to the present code | 5,346 | 12 | 0.24 | 0 |
| Back | 5,391 | 16 | 0.11 | 0 |
| Forward again | 5,126 | 16 | 0.20 | 0 |
| `finalize`, which had nothing to do | 2,323 | 0 | 0.18 | 0 |
| To the tests' next release | 5,177 | 16 | 0.20 | 0 |
| `finalize` | 2,270 | 0 | 0.14 | 0 |
| cb830dda to the present code, with all nodes stopped; two runs | 1,656; 1,735 | 24; 24 | 22; 26 | 0; 0 |
| Back to cb830dda by a restore | | | | 1,676; 1,835, as the manual warns |

The page did not say that its commands need the certificates, which the script had in its environment.

**`verify --scenario rolling-upgrade`** ran three times on five nodes, once from 0.1.0 to the next release. The five promises were kept each time. But the second run stopped at
its 15th drain, which was refused because the node had a gap in its list of ranges. In the simulator a drain just after a split is refused too. The refusal
is safe, and a repair in the node would not help the step from 0.1.0. So the manual now says to repeat the drain, and the scenario and `bench upgrade` try five times.

**The console** showed a whole hour 0.5 s after Chromium had opened it. But it listed commits of 12 s in a calm cluster. A session counted as running from its batch's arrival,
and kept its previous statement and that one's time until the next had begun. That has been mended. The dashboard's queries are tested on Prometheus, but nobody has seen it in Grafana.
