# What the first fixes of 5e2a1ea6 cost, and how they were checked

## The main job

This ran on a quiet machine of 32 cores, with one node in each of five regions. The two builds took turns. Every answer of every run was checked, and was right.

```sh
regionfast bench ledger --cores-per-region 4 --accounts 200000 --ranges 500 --memory 3GiB --rate 5000 --duration 20s
```

| Three runs each | 5e2a1ea6 | 207d288e |
| --- | --- | --- |
| A transfer's p50, in ms | 74.6, 73.9, 74.5 | 143.4, 143.4, 143.4 |
| Its p99 | 158.7, 158.2, 158.5 | 200.2, 199.4, 199.4 |
| A local read's p50 | 0.6, 0.5, 0.6 | 72.7, 72.6, 72.7 |
| CPU for a transfer and its read, in µs | 1,025, 927, 998 | 991, 956, 977 |
| Allocations | 101, 102, 101 | 103, 103, 103 |
| Most memory in a node, in MiB | 349, 350, 336 | 407, 406, 394 |

The first run of 207d288e missed the p99 of 200 ms, so it does not count as holding the rate. The waits are the trip to
[the clock's witnesses](../stopped-clocks.md), which is local in a region of three machines. No other fix shows in the CPU. The peak was not measured.

## Runs

| Commit | What ran | Result |
| --- | --- | --- |
| 33aa0831 | `.ci/run`, at a load of about 100 on 32 cores | It failed. A planted bug no longer fitted its source, which was mended. Three tests of `server/node` ran out of time under the race detector, which found no race. |
| f8286cb0 | 10,000 fresh seeds, from 910000001 | All passed. The fixes of TD1, TH3 to TH5 and TI1 came later. |
| 207d288e | The independent reproductions on clocks, locks and disks | All 40 passed. |
| 49291e12 | The independent reproductions of the worst bugs | All 50 passed. |
| 49291e12 | Those on loads, SQL, clients, connectors, the operator's tools and rights | 49 of 59 passed. E4 to E6, F4, KB14, KB25, KB28, KB29, KB60 and LD10 are open. |
| 49291e12 | The independent reproductions of bugs fixed earlier | All 170 passed. |
| 49291e12 | The independent fault tests | 58 of 59 passed. |
| 49291e12 | `regionfast verify` | Every promise was kept. |

The fault test that did not pass, twice, is U4. Its set-up needs a payment of under 130 ms, and one takes 193 to 195 ms with the trip to the
witnesses, so it never reaches its fault. A copy with a limit of 230 ms passed. That copy is less strict, and does not replace it.

One of the 170, R3, failed once on an earlier commit: none of the five nodes answered for 25 s. Its logs were not kept. It then passed 39 times of 39,
which does not explain it.

## The later fixes, up to 0ca09a38

The same benchmark ran three times for each build, in turns. Every answer was checked. The host took CPU from the first run
of 5e2a1ea6.

| | 5e2a1ea6 | 0ca09a38 |
| --- | --- | --- |
| A transfer, p50, ms | 78.8, 74.4, 74.1 | 102.0, 101.5, 101.6 |
| A transfer, p99, ms | 161.8, 158.5, 158.2 | 160.5, 159.5, 159.7 |
| A read, p50, ms | 1.6, 0.7, 0.7 | 78.5, 78.1, 78.3 |
| CPU for each, ms | 1.22, 1.01, 0.97 | 1.24, 1.08, 1.14 |

10,000 seeds from 920000001 passed after the last change below SQL, and `regionfast verify` kept every promise at 9954f4a8.

Two runs of CI did not build the simulator. A third failed `TestATransferAllocatesLittle`, as attestations allocated too
much. A fourth failed `TestAWithheldTableAnswersAsIfItHadNoParts`, which gave every statement a lock timeout of 1 ms. Nobody
else has read the change of that test. The reproductions of E4 to E6 failed while under a tenth of the disk was free, when
no node spills, and passed afterwards.

## From fc9ab64e to 49320824

**Cost.** `regionfast bench ledger --cores-per-region 4 --accounts 200000 --ranges 500 --memory 3GiB --rate 5000 --duration 20s`, on a quiet machine
of 32 cores. The builds took turns, and every answer was right. The host took some CPU in the first two pairs, and most from the newer build.

| Each run | fc9ab64e | 49320824 |
| --- | --- | --- |
| A transfer, p50 in ms | 102.9, 101.9, 101.8 | 104.7, 102.7, 101.6 |
| The same, p99 | 163.3, 160.3, 160.0 | 164.9, 161.5, 159.7 |
| A payment to the merchant, p99 | 134.9, 126.7, 126.8 | 132.1, 173.8, 173.6 |
| CPU for a transfer and its read, µs | 1,281, 1,205, 1,180 | 1,308, 1,271, 1,131 |

The merchant's higher p99 in two runs is not explained. No table was published, so this leaves out what the order of a statement's rows costs a feed.

**A region's loss with serial ids.** Six runs of [that benchmark](2027-01-09-promise-3.md) had longest waits of 4.5, 4.7, 4.0, 5.3, 4.3 and 4.8 s. Five met every target.
The second was normal again only after 19 s, where its target was 14.7.

| Commit | Check | Result |
| --- | --- | --- |
| fc9ab64e | 100,000 fresh seeds, from 930000001 | One failed, and showed [a bug](../bugs/5e2a1ea6/old-lock-read-beyond-the-lease.md) that is now fixed. |
| 49320824 | 10,000 fresh seeds, from 940000001 | One failed: see below. |
| 49320824 | `regionfast verify` | It kept every promise. |
| Shortly before 41bb3ef2 | The independent reproductions, on a crowded machine | 367 of 371 passed. KB30, KB31 and KB40 are open, and P4 showed [a bug](../bugs/5e2a1ea6/notifications-of-a-hot-row-stop.md) that is now fixed. Those of clocks and failovers were not run. |

**Seed 940009307** fails at fc9ab64e too. A node that had stood still for 12.4 s woke cut off, with a bare `Latest` that was 94 µs lower than the simulator allows.
That allowance is the length of the stop and 1 ms. It leaves out that the other clocks may run 200 parts in a million fast meanwhile, which is 2.5 ms here. With that added,
the seed passes, and so does the check of its history. So we take the allowance to be wrong. It has been widened since, and [a second reader](../second-reading-of-tests.md#the-allowance-for-a-stopped-clock) has checked that.

**Tests that fail by chance.** We repeated the quick tests of some fifty packages up to 2,000 times each, on a crowded machine. None failed but one in `kv/ship`,
124 times in 20,000, whose own network reordered messages.

## From 7500bf99 to 684e5571

**Cost.** The same benchmark ran on a quiet machine, and the builds took turns. Every answer was right. Later commits than 3a38d9c8 were not measured.

| Each run | 7500bf99 | 3a38d9c8 |
| --- | --- | --- |
| A transfer, p50 in ms | 101.8, 101.8, 101.4 | 101.6, 101.4, 101.4 |
| The same, p99 | 160.0, 160.0, 159.7 | 159.7, 159.5, 159.2 |
| A payment to the merchant, p99 | 128.4, 126.6, 172.8 | 125.2, 125.8, 125.2 |
| CPU for a transfer and its read, µs | 1,162, 1,167, 1,070 | 1,124, 1,093, 1,055 |

All the checks below ran on a crowded machine.

| Commit | Check | Result |
| --- | --- | --- |
| 5dd637ad | 100,000 fresh seeds, from 950000001 | All passed. |
| ac25a66f | 2,800 fresh seeds, from 960000001, cut short for a newer build | One failed, and showed [a bug](../bugs/5e2a1ea6/restarted-time-server-stays-silent.md) that is now fixed. 5dd637ad had it too. |
| ac19499d | 10,000 fresh seeds, from 970000001 | All passed. |
| 684e5571 | 28,000 fresh seeds, from 980000001 and 990000001, and the 22 of `TestSeeds` that have failed before | All passed. |
| 11ae4f62 | `.ci/run` | One scenario failed, and showed [a bug](../bugs/5e2a1ea6/sound-node-is-called-sick.md). |
| 3a38d9c8 | `.ci/run` | It passed. |
| 3a38d9c8 | The independent reproductions | 157 of 162 passed. KB30, KB31 and KB40 are open. L5 and L9 found their addresses taken, and passed at ac19499d. |
| ac19499d | The reproductions of bugs fixed earlier | All 170 passed. |
| 684e5571 | The 59 independent fault tests, the 10 reproductions on clocks, and `regionfast verify` | All passed. |
| 684e5571 | The planted bugs of `cluster/clock`, and the three broken rules of its time server | All were caught. The others were not run. |
| 684e5571 | [The recorded check under TLS](../bugs/5e2a1ea6/test-of-the-core-under-tls.md), twice | The second passed. In the first a paused node died with nothing in its log, just as the shell that had started the check ended. We take that for the hang-up which an orphaned, stopped process gets. |
| 5dd637ad | `checks/run selftest`, `promises` and `power-loss` | All passed. |
| 5dd637ad | `checks/run ledger` | Three of five runs passed. In `moving` and `groups` [payments hung](../bugs/5e2a1ea6/payments-wait-long-among-hot-rows.md), which is open. |
| 5dd637ad | `checks/run ledger operated overlap` | Both failed. The check could not mount its disks again after a cut of power, while other processes' mount namespaces were about. |
| 684e5571 | The same, each in a mount namespace of its own | Both passed. |
| 5dd637ad | `go test ./checks/clauses -slow` | Three failed. D19 is [the witnesses' cost](../bugs/5e2a1ea6/witnesses-slow-a-region-of-one.md). D73's load had become too light to split a range, and was replaced. D68 met another cluster on its addresses, and passed later. |

`checks/failed-seeds` was not run as a whole, and D74 was skipped for want of an older build.
