# A test of attestations and stopped clocks

An independent test recorded 113,464 tries in 18 runs of real processes. It found no lost commit, second payment, stale read or wrong order of commits.
It found two small bugs, which 5e2a1ea6 has too: [TN1](tn1-txid-falls-after-a-cut.md) and [TN2](tn2-failed-batch-shows-an-id-from-ahead.md).

A preloaded library stopped a node's clocks, and each node had a boot id of its own. One or two nodes stopped at a time, mostly for up to 7 s.
Most woke cut off, and a quarter of the stops ended with a kill. Requests also began while their node was stopped.
The checker replayed the change feed against the answers, real time and the final tables. Under `--clocks-never-stop` it raised 82 alarms in one short run.

| Build | Nodes | Faults | Runs |
| --- | --- | --- | --- |
| 9c1c797d | 2, 3, 4 and 5 | Stops | 6 |
| 9c1c797d | 5 | Kills, cuts and slow links in the middle of commits | 1 |
| 9c1c797d | 5 | Regions that are added and removed | 1 |
| 460852e5, where exact commits are attested too | 3, 5 and 6 | Stops. One run had one boot id for all, and one also killed every node. | 6 |
| 460852e5 | 5 | Two stops of two nodes for 100 s | 1 |
| 460852e5 | 3 and 5 | Kills, cuts and slow links in the middle of commits | 2 |
| 460852e5 | 5 | Nodes that are replaced | 1 |

These held too.

- Each of 482 statements at a woken gateway answered as its twin did at a running node, after changes of rows, schemas and rights.
- Open transactions, waits for locks, listeners, logins and new slots were right across twelve stops.
- One `recover` after the loss of three nodes, with both attesters among them, left nothing half applied.

## Leads

- Under faults, unrelated commits often share a timestamp, so the feed sends them as one. The manual allows that. It was not compared with 5e2a1ea6.
- An attester's range can refuse a commit for its own node's memory, disk or backlog. One node's trouble might so fail commits that have no row there.
- `settleDraws` ignores a failure of its wait, so a node that loses its time might show an id early.
- One cluster did not listen within 30 s of its start, and its logs were not kept. The same settings worked at the next try.
- Not tried: real virtual machines, a gateway and a witness on one of several machines, full or slow disks, restores, upgrades, and the speed of TJ3's and TJ4's fixes.
