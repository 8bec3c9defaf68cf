# The runs of the tests

[The manual](../docs/testing.md) says what each check is. This page has the runs, failures included.

## What has been run on real processes

| Check | Commit | Amount | Result |
| --- | --- | --- | --- |
| **The black-box checker,** all 16 scenarios, 15 nodes | bab695d | seeds 9301 to 9303, each run on a machine of its own | 48 of 48 passed. One was cut short on a starved machine, and passed on another |
| The same, twelve clusters at once on a starved machine | f558196 | seeds 9201 to 9203 | 36 passed, **3 failed** and 9 were not finished: see [the journal](outside-check.md) |
| **A fourth checker,** of the schema, errors, running balances, overload, the feed and sick nodes | f558196, bab695d | 23 runs, 841,000 attempts | every promise kept |
| **The black-box checker** (`checks/run promises`), all 16 scenarios, 15 nodes | d45b3cf, 67c923a | seeds 811 to 813, and 831 to 833 | 48 of 48 passed each time |
| `regionfast verify`, mixed faults, 5 nodes | 3a0770c | six runs of 4 minutes | no promise broken |
| **A third checker,** written from the documents, of the schema, permanent errors, running balances and sick nodes | d45b3cf, 67c923a | two runs of about 35 faults | every promise kept. At 33fafc2 it found rows sent before a `40001`, mended in 9666612. At eb4638d it finds 391 violations |
| **`regionfast verify`,** mixed faults, 5 and 10 nodes | 1e8f4c0 | 68 minutes, in six runs of 8 and 13 | every promise kept |
| **The black-box checker** (`checks/run promises`), all 16 scenarios, 15 nodes | 1e8f4c0 | seeds 701 to 703 | 48 of 48 passed; a lost region's ranges took a write within 2.5 s |
| **The same while ranges split, merged and moved** | 1e8f4c0 | seed 704; some 7,000 splits and as many merges | 16 of 16 passed |
| **The second checker,** below | 1e8f4c0 | 123 faults, 179,958 transactions | all five promises kept |
| `regionfast verify`, mixed faults, 5 and 10 nodes | 2c52b6d, 2381fed, 0b64ee8 | 50, 60 and 25 minutes, in runs of 5 to 10 | every promise kept |
| The same, earlier | 3430803 | six runs of 10 minutes | two failed to settle, because the round was moving leases meanwhile; the test was mended in ae09c8e |
| A black-box checker written without sight of this code (`checks/run promises`), all 16 scenarios, 15 nodes | 5a6a6a9, 2381fed | seeds 101 to 103, and 401 | 64 of 64 passed; with 650 ranges, a lost region's took a write within 3.2 s |
| All 16 while ranges split, merged and moved: 28 `split_at` and as many `unsplit_at` every few seconds, with `merge_delay` at 1 s | dbdc7fa | seed 1; 7,389 splits and 6,941 merges, and most new ranges moved every replica | 16 of 16 passed; a lost region's ranges took a write within 2.5 s |
| Six of its scenarios with every restart a reboot | 2c52b6d | seed 201 | passed |
| Its `kill-region` with 60,150 ranges | 3430803 | one run | passed, in 2.8 s |
| Five separate machines: power lost on one, on two and on all, and a clock set an hour off | 3430803 | 95,962 transactions | passed |
| Five [separate machines](results/first-version.md#separate-machines), whose traffic passes through tunnels that use their cores. One node lost power twice, was paused twice, cut off and wiped; clocks were set 300 ms and an hour off, both ways; 1% of packets were lost. `verify --cluster` recorded that. The black-box checker and the ledger at 1,200/s also saw every machine lose power. Each loss of power dropped unsynced writes and the stamp page | fe7fe50 | 36,825 and 156,552 transactions, and 360,888 transfers | passed; every range took a write within 3.1 s. Nobody told the checkers who had a majority, so that was not tested. The load generators collapsed after the last fault, and gave up 32,249 transfers |
| The same machines all lost power twice, at 2,300 transfers/s | 3dbe6a4 | 461,081 transfers | every answer right, but the longest wait was 161 s. An earlier build once [did not recover under load](separate-machines.md#everything-loses-power) |
| Ten of the black-box checker's scenarios, two at once on 8 cores; and `regionfast verify` | e412300 | seed 501; 6 minutes | passed; every promise kept |
| A second checker, written from the documents alone | 2c52b6d | 86 faults, 68,833 transactions | no lost commit, wrong read or double commit |

The second checker was written from the documents alone. On 5 and 10 nodes sharing 8 cores it used kills, pauses, cuts, bridges, clock steps, reboots, old, empty and damaged disks, decommissions and overload,
under RETURNING, functions, triggers and migrations. In 66 timed faults uncontended rows took a write within 3.2 s, and 8 of 8 new clusters survived losing their founder as `init` returned. On earlier commits
it found a wrong index, a false `23505` and three stalls, all [mended](bugs.md). It does not test power loss, drifting clocks, full disks or 60,000 ranges.

**One finding stood then.** With 15 to 30 clients locking four rows, one writer waited 10 to 19 s in 7 of those 66 faults (22 s on an earlier commit), although the row took others' writes within 5 s. Promise 3 is
about ranges, not about each waiter in [a lock's queue](lock-queues.md), but three of the checker's five runs fail their own limit of 10 s on it.

All 206 planted bugs of the simulator were caught at 1616261. Three were later missed, and now each have a test
that needs no luck: "changed rows are not counted", "a follower that is behind counts as near" and "the directory evicts before the merge".
All 357 were run again at 415a7ea9 or 107fa119, most of them from one build with a switch for each. Two were missed, and now have tests
that catch them: "a place key is hot in place of its row" and "a turn's messages are joined without a limit". Those of `kv/replica`, its
package `consensus` and `cluster/clock` were all caught.

## The promises, checked again after the fixes

Somebody who wrote none of the fixes repeated the check of the 98 promises. Every node was a process on one machine, whose cores were busy with
other work too. Both outside checkers are in [checks](../checks/README.md): the *black-box checker* is `promises`, and the *ledger checker*
records a ledger through 23 kinds of fault. In its rows, the figures are the payments that committed, and those that *hung*: that had no answer after 45 s.

**On the last builds of that time, two promises were seen broken.** [The next section](#the-promises-checked-a-second-time) has later runs.

- **D16, no statement hangs without a fault.** In both runs with no fault, one payment of some 3,500, sent whole and over many accounts, hung. So did one in one of two runs at a1363c0.
- **D61, the cluster settles,** once: two regions that had missed 60 MiB in three values had not caught up within `verify`'s 60 s. In three other runs since the fix they had.

No run on a build after a1363c0 lost a commit, applied one twice or gave a wrong answer. But **in three of the ledger checker's runs with faults, only 40 to 60% as many payments commit as at a1363c0, and more hang,** most of all
under overload. Each of those payments draws from a `bigserial`, which now costs trips under `CACHE 1`; that is the likely cause, and was not shown. For the same reason D19, a transfer in one round,
no longer holds for a ledger with such a column. Promises that these checkers do not cover were not checked again by them.

| Ledger checker | At a1363c0 | Between | On the last builds |
| --- | --- | --- | --- |
| Every fault | seed 7101: **D6 failed**; 20,610, 116 hung | f6f57f4, 7401: **D6 failed**; 210 hung. 4720a72, 7406: passed; 279 hung | 4f3a7c3, 7611: passed; 11,619, 305 hung |
| Moving replicas, 10 nodes | not run | 764a0cf, 7404: passed; 6,026, 1 hung | caad1f9, 7613: passed; 7,355, 145 hung |
| Groups on hot rows | 7103: **D6 failed**; 16,875, 216 hung | 4af36f3, 7402: **D16 failed**, by a wrong error that is mended; 16,465, 334 hung. 4720a72, 7405: passed; 5,054, 991 hung | caad1f9, 7612: passed; 9,742, 479 hung |
| Additions and overload | 7104 and 7614: **D6 failed**; 11,688 and 9,949, 100 and 234 hung | 4af36f3, 7403: passed; 12,843, 33 hung | caad1f9, 7614, and 575699f, 7617: passed; 5,217 and 3,877, 2,400 and 1,709 hung |
| No fault | 7102: **D6 failed**; 3,561. 7615: **D6 and D16 failed**; 3,560, 1 hung | | caad1f9, 7615, and 575699f, 7616: **D16 failed**; 2,773 and 3,000, 1 hung in each |
| Groups, with no fault, for 80 s | 7410: **D16 failed**; 2,883, 35 hung | 048940a, a4117cf (also 7411) and 80fef8a, 7410: **D16 failed** in all four; 34 to 87 hung | caad1f9, 7410: passed; 3,533, none hung |

| Check | Commit and seed | Result |
| --- | --- | --- |
| The black-box checker, all 16 scenarios, 15 nodes | seed 7601: seven at 4f3a7c3, nine at caad1f9 | 16 of 16 passed |
| Those first seven again | 575699f, 7701 | 7 of 7 passed |
| The same but for `calm`, earlier | four at 81c6f00, 7501; eleven at 764a0cf, 7502 | 15 of 15 passed |
| `regionfast verify` | 4f3a7c3, 7621; 575699f, 7625 | every promise kept |
| Mixed faults, with further workloads | 4cb4f58, 7315; caad1f9, 7623 | every promise kept |
| `--scenario rare --with all` | 4720a72, 7320; 4f3a7c3, 7622; 575699f, 7624 | kept; **did not settle** in `large-values`; kept |
| Some of those scenarios | 7efd2e7, 7301; f6f57f4, 7302 | **failed**, as two updates of 1,000 ranges at once took over a minute, since mended; kept |
| `unmounted-disks` | 7311, at 81c6f00 and at 764a0cf | **the cluster stayed down**, mended in 3d63ddd; kept |
| `slow-rebuild`; `large-values` | 81c6f00, 7312 and 7313; 4cb4f58, 7314 | kept; **did not settle**, before R5's fix; kept |
| The rare scenarios and workloads at a1363c0 | 7201, 7204 to 7206, 7208, 7210 to 7212 | each **failed**, as it should. First drafts of `former-machine` and `wide-commit` (7202, 7203) found nothing |
| The reproductions of the 33 worst bugs | 15671e5 | none showed its bug |
| The planted bugs of `sim`, `cluster/clock` and `kv/replica` | 15671e5, and those that failed again later | three were not caught then, and are now: "the directory evicts before the merge", which a1363c0 caught, and "changed rows are not counted" and "a follower that is behind counts as near", which it did not |

## The promises, checked a second time

Somebody who wrote none of the fixes checked again, from 858e19d on, and also tested the 13 promises that had never been
checked. Two clusters at a time shared four to eight cores of a machine
with 32, which was busy with other work: *load* is its load average. **No recorded load showed a lost commit, a double
one or a wrong answer.**

| [Ledger checker](../checks/README.md) | Commit | Seed | Result | Committed | Hung | Refused with `53000` | Load | The relay's late writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Every fault | 858e19d | 8104 | passed | 10,490 | 472 | 101 | 138 | 10.7% |
| Every fault | 290a277 | 8116 | passed | 16,903 | 0 | 790 | 156 | 1.4% |
| Moving replicas | 14f9a0a | 8105 | passed | 8,040 | 640 | 139 | 134 | 1.9% |
| Moving replicas | 79fbfde | 8125 | passed | 10,166 | 0 | 417 | 154 | 2.4% |
| Groups on hot rows | 858e19d | 8103 | passed | 7,770 | 517 | 2,198 | 195 | 18.1% |
| Groups on hot rows | 12e391d | 8113 | passed | 10,009 | 6 | 1,307 | 315 | 3.3% |
| Groups on hot rows | 79fbfde | 8123 | passed | 12,858 | 0 | 2,980 | 129 | 1.7% |
| Additions and overload | 858e19d | 8102 | passed | 3,159 | 2,518 | 8,156 | 172 | 12.8% |
| Additions and overload | 12e391d | 8112 | passed | 10,861 | 0 | 26,174 | 110 | 2.5% |
| Additions and overload | 290a277 | 8122 | passed | 13,523 | 0 | 40,479 | 27 | 0.5% |
| No fault | 858e19d | 8101 | **D16 failed** | 1,422 | 17 | 0 | 144 | 10.1% |
| No fault | 32a11ab | 8111 | passed | 3,676 | 0 | 0 | 134 | 3.2% |
| No fault | 79fbfde | 8121 | passed | 3,777 | 0 | 11 | 20 | 0.4% |

The payments hung in [queues for locks](bugs/new-crowded-rows.md), which 25247dc and later commits bounded. A
payment whose turn would come too late is now refused, as 11 were in the last run with no fault. Where over a tenth of
the relay's writes were late, the checker does not judge a late recovery. Two runs at f4d5c95, of every fault (8114) and
of `bridge-partition`, were ended by mistake and have no verdict.

| Check | Commit | Seed | Result | Load |
| --- | --- | --- | --- | --- |
| Promises, 15 nodes: `kill-region`, `rollback-disk`, `wipe-disk`, `kill-two-replicas` | 858e19d | 8301 | passed | 166 |
| Promises, 15 nodes: `kill-all`, `mixed`, `no-majority`, `region-returns`, `cut-region`, `pause-leaseholder` | 12e391d | 8301 | passed | 308 |
| Promises, 15 nodes: `cut-leaseholder-with-skew`, `one-way-partition` | f4d5c95 | 8301 | passed | 156 |
| Promises, 15 nodes: `bridge-partition`, `clock-steps`, `kill-nodes`, `calm` | 290a277 | 8301 | passed | 148 |
| Promises, 15 nodes: `kill-region` | 290a277 | 8321 | passed | 30 |
| Promises, 15 nodes: `rollback-disk`, `wipe-disk`, `kill-two-replicas` | 79fbfde | 8321 | passed | 142 |
| Promises, 15 nodes: `kill-region` | 79fbfde | 8322 | passed | 71 |
| `regionfast verify` | f93b1e0 | 8201 | every promise kept | 160 |
| `regionfast verify --scenario rare --with all` | 32a11ab | 8202 | every promise kept | 126 |
| `regionfast verify --scenario rare --with all` | 79fbfde | 8222 | every promise kept | 118 |
| `regionfast verify` | 79fbfde | 8221 | every promise kept | 47 |
| A ledger through faults and 52 schema changes, while the archiver is killed, its disk fills and old files are pruned | 12e391d | 21008 | 20 of 20 restores and a PostgreSQL subscriber match it row for row; 2 pruned moments were refused | 107 |
| The 170 reproductions of a1363c0's bugs, with loss of power | bbd0dcd | | none showed its bug | |

[The tests of single clauses](../checks/clauses/doc.go) found five broken promises:

| Promise | Failed at | How | Since |
| --- | --- | --- | --- |
| D19 | 14f9a0a | A transfer with a `bigserial` took 137 to 285 ms, and seven other forms 69 to 135 | [open](bugs/new-serial-costs-two-trips.md) |
| D43 | 14f9a0a | With a longer `change_retention`, a lost slot called itself `reserved` again | mended; passed at 290a277 |
| D44 | 14f9a0a | A node that had been paused or cut off sent a page after another had taken its slot | mended; passed at 32a11ab |
| D46 | f93b1e0 | A listener whose node was cut off waited in silence for three minutes | mended; passed at 290a277 |
| D68 | 14f9a0a | `init` on an emptied node that was cut off founded a second cluster | [partly mended](bugs/new-second-init-on-an-emptied-node.md); that case passed at 290a277 |

The others passed: D47, D86 and D89 at 858e19d; D10, D21, D26, D28 to D30, D41, D74, D77 and D90 at 14f9a0a; D33, D51 to
D53, D64 and D65 at f93b1e0; D31, D50, D67, D69, D70, D72 and D73 at 32a11ab; and D15, D32, D48, D49, D75, D76, D78 to
D85 and D87 at 12e391d. D74 passed again at 79fbfde. Beside a quick schema change a write waited at most 0.7 s, beside
an index's build 0.4 s, and beside a load of 500,000 rows 0.6 s, where it waits up to 0.16 s anyway. A change reached a
feed after 1.8 s.

Ten first runs failed by the test's own fault, and were run again once that was put right: a value that a setting does
not allow (D47), a node that had no share of the backup (D50), no wait after two rival `init`s (D68), TLS without the
preamble (D90), a function on a node that is cut off (D31), `SHOW` of a cluster's setting (D72), a MERGE that is refused
(D89), the wrong code for a value that is too large (D75), and no retry after a `40001` (D28, whose cause was not found:
the first migration after a load got it in both runs). The tenth, of D68, rebooted all machines while one was empty, and
so met [a known issue](bugs/k33-three-replicas-gone-or-rebooted.md).

Every change to an existing fault test was read, but for the later edits to the lists of planted bugs. Two were less
strict, and were redone: random runs of the simulator accepted any refusal from a lock's queue, and a forced recovery
left its whole seed's history unchecked. A third had one holder of a lock fewer, and was undone. In a fourth,
`drawBeside` in `sim`, two cases gained a later write, so their former form, which still passed, is no longer run.

**Not repeated on 79fbfde,** the last change to the code: the ledger's runs of every fault and of additions, the
scenarios that the table does not list for it, the reproductions, and the tests of single clauses but D74's. The
reproductions, the SQL scripts and `clients/run.sh` were run by others, the last two as part of CI.

## The promises, checked a third time

Somebody who wrote none of the fixes checked again, after 6d63ac8e. The five usual runs of the ledger and the scenarios of
`promises` used copies of the two checkers and the rig from before any fix. Up to five clusters at a time shared nine
cores of a machine with 32, which was busy with other work. **No run showed a lost commit, a double one or a wrong
answer, and none failed.** [promises.md](promises.md) has the verdicts, which also count the known issues.

| [Ledger checker](../checks/README.md) | Commit | Seed | Result | Committed | Hung | Refused with `53000` | Load | The relay's late writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Every fault | 12fff79e | 201000002 | passed | 15,594 | 1 | 968 | 190 | 1.5% |
| Every fault | 0ccc4f19 | 201000102 | passed | 17,456 | 0 | 576 | 106 | 0.3% |
| Moving replicas | 12fff79e | 201000004 | passed | 9,158 | 0 | 1,174 | 249 | 2.3% |
| Groups on hot rows | 12fff79e | 201000005 | passed | 12,654 | 0 | 4,319 | 249 | 1.9% |
| Groups on hot rows | 0ccc4f19 | 201000105 | passed | 12,783 | 5 | 1,271 | 69 | 0.5% |
| Additions and overload | 12fff79e | 201000006 | passed | 7,734 | 0 | 30,267 | 170 | 0.8% |
| No fault | 12fff79e | 201000007 | passed | 3,917 | 0 | 0 | 84 | 0.2% |
| No fault | 0ccc4f19 | 201000107 | passed | 3,624 | 0 | 4 | 55 | 0.3% |
| Under an operator | 12fff79e | 201000001 | passed | 5,945 | 0 | 293 | 190 | 4.3% |
| Under an operator | 0ccc4f19 | 201000101 | passed | 9,812 | 0 | 137 | 106 | 0.3% |
| Two faults at once | 12fff79e | 201000003 | passed | 5,565 | 1 | 232 | 225 | 2.5% |

Six of the payments that hung had been sent to a node that was paused for 35 s. The seventh was over 24 accounts, and
met two double faults in a row.

| Check | Commit | Seed | Result |
| --- | --- | --- | --- |
| Promises, 15 nodes, all 16 scenarios | 12fff79e | 201000010 | 16 of 16 passed; a lost region's ranges took a write within 4.4 s |
| `regionfast verify` | 12fff79e | 201000021 | every promise kept |
| `regionfast verify --scenario rare --with all` | 12fff79e | 201000022 | every promise kept, with an operator's help: see below |
| The same | 0ccc4f19 | 201000122 | the same |
| Loss of power, plain and encrypted | 12fff79e | 201000031, 201000032 | passed; 7 rounds each, with 50,614 and 40,649 transfers |
| The tests of single clauses, with `-slow` | 12fff79e | | 38 of 38 passed, but for D19's expected failure. D74 went from a1363c0 through 858e19d and 6d63ac8e, and back |
| `regionfast bench locks`, three times | 12fff79e | | the longest waits were 7.6, 6.9 and 6.7 s |

The first start of seven ledger runs found their loopback networks taken, and began nothing. The records of an earlier
series, between 611050af and 12fff79e, are lost. It found no broken promise, but three payments hung in a run under an
operator at 611050af, for a cause that was not found, and D74's test failed once at 194b4942, before the protocol was
raised to 20.

Every change to an existing fault test was read. Two kinds ask for less than before, and were accepted because the old
tests asked for what cannot be done safely:

- With reboots, `verify`'s `unmounted-disks` now brings hidden folders back if `status` advises that, as it did in every
  run above. The simulator's `stand-ins` always does. Going on without them
  [could lose a commit](bugs/new-displaced-stand-ins.md). So D61 now counts as broken.
- After `recover --accept-data-loss`, the simulator lets survivors commit an attempt at another time, or one whose prepare
  the lost nodes had overwritten. A survivor's log cannot show either. They must still agree with each other.

## The promises, checked a fourth time

Somebody who wrote none of the fixes made the whole check four times: at b3e511a5, 5cf40569, 63ed1c0d and 3e3d45ff. **No run showed a lost
commit, a double one or a wrong answer, and at the last two commits none failed.**

The five usual runs of the ledger and the scenarios of `promises` used copies of the checkers and the rig from before any fix,
but for half of the scenarios at b3e511a5. Up to a dozen clusters at a time shared 10 or 20 cores of a machine with 32, which was
busy with other work.

**Before that,** these runs were made, and their records are lost. So are the results of others at d67db033 and aa0ce248, which were cut off.

| Check | Commit | Result |
| --- | --- | --- |
| The ledger under an operator, seed 201001001 | d67db033 | **four payments hung,** as [a removed node stayed live](bugs/new-removed-node-stays-live.md); mended in aa0ce248 |
| The ledger with two faults at once | d67db033 | **134 hung,** all begun after a decommission in an overload. [Played again](bugs/new-removed-node-stays-live.md#runs), 178 hung at d67db033, and none with that fix |
| The 170 reproductions | e3fa0629 | none showed its bug |
| The same | d67db033 | 169 did not; that of power loss gave no verdict, for a race in its own script |

| [Ledger checker](../checks/README.md) | Commit | Seed | Result | Committed | Hung | Refused with `53000` | Load | The relay's late writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Under an operator | b3e511a5 | 251000001 | passed | 8,490 | 0 | 192 | 134 | 0.7% |
| Two faults at once | b3e511a5 | 251000002 | passed | 6,492 | 0 | 616 | 126 | 0.7% |
| Every fault | b3e511a5 | 251000003 | passed | 14,825 | 1 | 1,100 | 134 | 0.8% |
| Moving replicas | b3e511a5 | 251000004 | passed | 9,647 | 0 | 303 | 124 | 0.6% |
| Groups on hot rows | b3e511a5 | 251000005 | passed | 10,649 | 0 | 1,350 | 134 | 0.7% |
| Additions and overload | b3e511a5 | 251000006 | passed | 10,561 | 0 | 30,895 | 96 | 0.4% |
| No fault | b3e511a5 | 251000007 | passed | 3,162 | 0 | 4 | 59 | 0.2% |
| Under an operator | 5cf40569 | 251000101 | passed | 8,469 | 0 | 174 | 222 | 1.6% |
| Two faults at once | 5cf40569 | 251000102 | passed | 6,078 | 0 | 1,051 | 222 | 1.8% |
| Every fault | 5cf40569 | 251000103 | passed | 14,513 | 0 | 416 | 222 | 1.4% |
| Moving replicas | 5cf40569 | 251000104 | passed | 10,017 | 0 | 1,213 | 95 | 0.5% |
| Groups on hot rows | 5cf40569 | 251000105 | passed | 10,296 | 0 | 1,839 | 130 | 0.8% |
| Additions and overload | 5cf40569 | 251000106 | passed | 10,882 | 0 | 25,254 | 75 | 0.6% |
| No fault | 5cf40569 | 251000107 | passed | 3,273 | 0 | 4 | 60 | 0.4% |
| Under an operator | 63ed1c0d | 251000201 | passed | 7,698 | 0 | 198 | 219 | 2.9% |
| Two faults at once | 63ed1c0d | 251000202 | passed | 5,860 | 0 | 1,524 | 219 | 3.1% |
| Every fault | 63ed1c0d | 251000203 | passed | 13,704 | 0 | 466 | 219 | 2.6% |
| Moving replicas | 63ed1c0d | 251000204 | passed | 9,835 | 3 | 331 | 219 | 3.1% |
| Groups on hot rows | 63ed1c0d | 251000205 | passed | 8,447 | 0 | 1,835 | 219 | 3.2% |
| Additions and overload | 63ed1c0d | 251000206 | passed | 10,412 | 0 | 31,679 | 134 | 2.3% |
| No fault | 63ed1c0d | 251000207 | passed | 2,630 | 0 | 7 | 134 | 1.8% |
| No fault, side by side, as that figure was low | b3e511a5; 63ed1c0d | 251000207 | both passed | 3,175; 3,447 | 0 | 4; 3 | 227 | 1.0% |
| Under an operator | **3e3d45ff** | 251000301 | passed | 7,374 | 0 | 195 | 235 | 3.0% |
| Two faults at once | **3e3d45ff** | 251000302 | passed | 7,064 | 0 | 1,963 | 235 | 3.1% |
| Every fault | **3e3d45ff** | 251000303 | passed | 14,632 | 0 | 413 | 235 | 3.2% |
| Moving replicas | **3e3d45ff** | 251000304 | passed | 8,273 | 0 | 460 | 235 | 2.9% |
| Groups on hot rows | **3e3d45ff** | 251000305 | passed | 7,991 | 0 | 1,046 | 235 | 3.2% |
| Additions and overload | **3e3d45ff** | 251000306 | passed | 10,932 | 0 | 35,515 | 201 | 3.2% |
| No fault | **3e3d45ff** | 251000307 | passed | 2,289 | 0 | 13 | 235 | 3.4% |

Each of the four payments that hung had waited for 10 to 20 s, in or just after a fault, at a node that was then paused for 35 s.

| Check | Commit | Seed | Result |
| --- | --- | --- | --- |
| Promises, 15 nodes, all 16 scenarios | b3e511a5 | 251000010 | 16 of 16 passed; a lost region's ranges took a write within 2.2 s |
| `regionfast verify`; and with `--scenario rare,mixed --with all` | b3e511a5 | 251000021; 251000022 | every promise kept |
| Loss of power | b3e511a5 | 251000031 | passed; 7 rounds, with 49,895 transfers |
| The 170 reproductions | b3e511a5 | | 169 did not show their bug. That of power loss met its script's race again, and passed with that line mended |
| The tests of single clauses, with `-slow` | b3e511a5 | | 37 of 38 passed, but for D19's expected failure. **D74 failed,** between a1363c0 and 6d63ac8e |
| D74 straight from a1363c0, twice | b3e511a5 | | **failed:** [the old build could not read a folder that still had its format](bugs/new-older-build-opens-a-newer-folder.md); mended in 387ab13b |
| D74 from 6d63ac8e through d67db033, and back | b3e511a5 | | passed |
| D74 from a1363c0; from 6d63ac8e through b3e511a5; from 5cf40569, and back | 387ab13b | | passed |
| That test as it was then rewritten, from a1363c0 | b3e511a5 | | failed, as it should |
| Promises, 15 nodes, all 16 scenarios | 5cf40569 | 251000110 | 16 of 16 passed; within 3.2 s |
| `regionfast verify`; and with `--scenario rare,mixed --with all` | 5cf40569 | 251000121; 251000122 | every promise kept |
| Loss of power, plain and encrypted | 5cf40569 | 251000131, 251000132 | passed; 47,991 and 47,059 transfers |
| The 170 reproductions, and that of power loss again with its line mended | 5cf40569 | | none showed its bug |
| The tests of single clauses, with `-slow` | 5cf40569 | | 37 of 38 passed, but for D19's expected failure. **D77 failed:** beside an INSERT of 500,000 rows a payment took 3.3 s, where the limit is 2. The load was over 150 |
| D77, three times side by side, at a load of 11 to 33 | b3e511a5; 5cf40569 | | all passed; that wait was 0.3 to 0.4 s, and 0.2 to 0.7 s |
| Promises, 15 nodes, all 16 scenarios | 63ed1c0d | 251000210 | 16 of 16 passed; within 2.4 s |
| `regionfast verify`; and with `--scenario rare,mixed --with all` | 63ed1c0d | 251000221; 251000222 | every promise kept |
| Loss of power, plain and encrypted | 63ed1c0d | 251000231, 251000232 | passed; 47,425 and 47,364 transfers |
| The 170 reproductions, and that of power loss again with its line mended | 63ed1c0d | | none showed its bug |
| The tests of single clauses, with `-slow` | 63ed1c0d | | 38 of 38 passed, but for D19's expected failure. D74 went from 6d63ac8e through b3e511a5 |
| D74 from a1363c0; from 387ab13b, and back | 63ed1c0d | | passed |
| `regionfast bench locks`, three times | 63ed1c0d | | the longest waits were 6.8, 7.6 and 7.5 s |
| By hand: `LOCK TABLE` a second after a node is killed; cut off | 63ed1c0d | | it took 3.6 s; 3.1 s. No insert into that table took over 1.1 s |
| Promises, 15 nodes, all 16 scenarios | **3e3d45ff** | 251000310 | 16 of 16 passed; within 2.4 s |
| `regionfast verify`; and with `--scenario rare,mixed --with all` | **3e3d45ff** | 251000321; 251000322 | every promise kept. The slowest recovery from a worse outage than a region's took 34 s, in a case with no limit; in the three runs before, 15 to 24 s. That was [the scenario's own wait](bugs/ruled-out/outside-check.md) |
| Loss of power, plain and encrypted | **3e3d45ff** | 251000331, 251000332 | passed; 43,243 and 39,659 transfers |
| The 170 reproductions | **3e3d45ff** | | none showed its bug. The mended copy of that of power loss was missing and did not start, but the original passed |
| The tests of single clauses, with `-slow` | **3e3d45ff** | | 38 of 38 passed, but for D19's expected failure. D74 went from 6d63ac8e through b3e511a5 |
| D74 from a1363c0; from 387ab13b, and back | **3e3d45ff** | | passed |
| `regionfast bench locks`, three times | **3e3d45ff** | | the longest waits were 6.3, 5.8 and 8.6 s |

Every change to an existing fault test since b3e511a5 was read. Three ask for less than before, and were accepted:

- D74's test no longer puts an older build back on a folder whose format has been raised. It demands a refusal that changes nothing.
- D89's test retries a `40001` for two statements that the node runs only once. It demands the same entry.
- The simulator does not take a prepare of place keys alone for a client's attempt, since a sharer now commits those apart.

The fix of 3e3d45ff [was attacked](bugs/ruled-out/attacks-on-fixes.md), and held. Two changes to tests came with it:

- The large reader's test stores its rows one at a time. Without the fix of 99e6fe94 it still failed three times of three, with 6 rows of 40.
- The planted bug "a lease is relieved by a guess" was removed, as its scenario now passes with it, under 200 seeds too. That left its
  rule without a test, so `placement` has a new one, which fails without the rule.

The failover with 60,000 ranges and the losses at 70% of the peak were not run again, so B6 and D63 rest on [earlier runs](results/2027-01-02-losses.md).

## The promises, checked a fifth time

Somebody who wrote none of the fixes made the whole check at 415a7ea9 and at **a796f509, the last fix,** and parts of it in between.
**No run showed a lost commit, a double one or a wrong answer.** At 415a7ea9 nothing failed. **At a796f509 six runs missed a limit of
time, and three reproductions gave no verdict.** That check shared 20 cores among up to twenty clusters, on a machine whose load passed 500,
against about 200 before. Each of the nine was repeated once with its seed, to test the guess that load was the cause, and eight passed.
The ninth got past its first failure, and then the cluster stayed down with [a known issue](bugs/k33-three-replicas-gone-or-rebooted.md), as told below.
The failures stand: they show that these limits are not kept on starved nodes, as [promise 3 is not](bugs/k21-promise-3-needs-cpu.md).
[promises.md](promises.md) has the verdicts. The five usual runs of the ledger and the scenarios of `promises` again used the checkers from before any fix.

| [Ledger checker](../checks/README.md) | Commit | Seed | Result | Committed | Hung | Refused with `53000` | Load | The relay's late writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Under an operator | 415a7ea9 | 291000101 | passed | 6,619 | 0 | 185 | 170 | 3.4% |
| Two faults at once | 415a7ea9 | 291000102 | passed | 6,717 | 0 | 2,094 | 170 | 3.5% |
| Every fault | 415a7ea9 | 291000103 | passed | 14,469 | 1 | 1,191 | 147 | 1.3% |
| Moving replicas | 415a7ea9 | 291000104 | passed | 10,349 | 3 | 1,183 | 124 | 1.1% |
| Groups on hot rows | 415a7ea9 | 291000105 | passed | 9,967 | 0 | 793 | 90 | 0.7% |
| Additions and overload | 415a7ea9 | 291000106 | passed | 9,605 | 0 | 28,828 | 90 | 1.0% |
| No fault | 415a7ea9 | 291000107 | passed | 3,099 | 0 | 9 | 89 | 0.7% |
| Overload with full disks, power cuts and clocks | 415a7ea9 | 291000231 | passed | 13,802 | 0 | 20,363 | 90 | 0.7% |
| Under an operator | c3149691 | 291000101 | passed | 7,810 | 0 | 254 | 242 | 0.9% |
| Every fault | c3149691 | 291000103 | passed | 14,785 | 1 | 1,160 | 242 | 0.7% |
| Moving replicas | c3149691 | 291000104 | passed | 9,625 | 7 | 1,114 | 242 | 0.9% |
| Under an operator | 8d09f522 | 291000301 | passed | 8,965 | 0 | 138 | 70 | 0.5% |
| Two faults at once | 8d09f522 | 291000302 | **failed** D56 and D67 | 6,383 | 0 | 151 | 70 | 0.5% |
| Groups on hot rows | 8d09f522 | 291000305 | passed | 10,446 | 0 | 1,858 | 70 | 0.7% |
| Under an operator | **a796f509** | 291000401 | passed | 5,833 | 0 | 301 | 364 | 5.3% |
| Two faults at once | **a796f509** | 291000402 | passed | 5,055 | 0 | 1,194 | 364 | 5.4% |
| Every fault | **a796f509** | 291000403 | **failed** B3 and D29 | 11,233 | 0 | 694 | 364 | 5.2% |
| Moving replicas | **a796f509** | 291000404 | passed | 8,209 | 2 | 1,228 | 364 | 5.1% |
| Groups on hot rows | **a796f509** | 291000405 | passed | 7,596 | 0 | 1,121 | 364 | 5.3% |
| Additions and overload | **a796f509** | 291000406 | passed | 6,269 | 0 | 28,617 | 268 | 4.8% |
| No fault | **a796f509** | 291000407 | passed | 2,099 | 0 | 20 | 364 | 5.7% |
| Two faults at once, the seed that had failed | **a796f509** | 291000302 | passed | 4,231 | 1 | 1,208 | 364 | 5.3% |
| Every fault, repeated | **a796f509** | 291000403 | passed | 15,388 | 0 | 664 | 131 | 2.3% |

- At 8d09f522 a drain gave up beside a paused region, and then [every repeat failed too](bugs/new-failed-drain-is-remembered.md). That was mended in 44027caa.
- At a796f509 a region was killed just after another had come back. One table of five then took a write only after 10.1 s, and one after 8 s.
- All but one of the payments that hung were at a node that was paused for 35 s. The other had waited 27 s, in and after the replacement of
  a node beside a kill, when its region was cut off. What it waited for is not known.

| Check | Commit | Seed | Result |
| --- | --- | --- | --- |
| Promises, 15 nodes, all 16 scenarios | 415a7ea9 | 291000110 | 16 of 16 passed; a lost region's ranges took a write within 2.5 s |
| `regionfast verify`; and with `--scenario rare,mixed --with all` | 415a7ea9 | 291000121; 291000122 | every promise kept. Its slowest recovery, of 40 s, was [the scenario's own wait](bugs/ruled-out/outside-check.md) |
| Loss of power, plain and encrypted | 415a7ea9 | 291000131, 291000132 | passed; 61,920 and 59,609 transfers |
| The 170 reproductions | 415a7ea9 | | none showed its bug |
| The tests of single clauses, with `-slow`; D74 from a1363c0, and from itself | 415a7ea9 | | 38 of 38 passed, but for D19's expected failure; both passed |
| `regionfast bench locks`, three times | 415a7ea9 | | the longest waits were 6.6, 5.3 and 7.9 s |
| [Large statements, rotations of keys and torn streams](bugs/ruled-out/outside-check.md) | 415a7ea9, 7a3e44c5 | | **one bug,** [a COPY that committed too early](bugs/new-copy-commits-at-early-sync.md); mended in e2ed2295 |
| `regionfast verify`, and three scenarios of `promises` | c3149691 | 291000121, 291000110 | passed |
| The 28 reproductions of waits | c3149691 | | 8 passed, and then the run's folder was deleted by mistake |
| The same | 7a3e44c5 | | 24 passed. Four were started in the wrong folder and did not run; they passed at 8d09f522 |
| Promises, 15 nodes, all 16 scenarios | **a796f509** | 291000410 | 16 of 16 passed; within 6.6 s |
| `regionfast verify` | **a796f509** | 291000421 | every promise kept |
| With `--scenario rare,mixed --with all` | **a796f509** | 291000422 | **failed:** a minute after `empty-disk`, 8 of some 1,140 ranges were not yet rebuilt. The new node was still writing rows. The five promises were kept in its 11 rounds |
| The same, repeated | **a796f509** | 291000422 | **failed** in another way. That rebuild took 25 s, but the cluster stayed down after round 28: see below |
| `--scenario wide-commit,large-values,empty-disk --with all`, side by side | 415a7ea9; **a796f509** | 291000423 | both kept every promise. Four rebuilds took 20 to 34 s, and 24 to 31 s |
| Loss of power, plain and encrypted | **a796f509** | 291000431, 291000432 | passed; 33,653 and 31,701 transfers |
| The 170 reproductions | **a796f509** | | 167 did not show their bug. **Three gave no verdict:** O19 met a `40003`, O26's index was not in use in time, and S16 sent too few batches |
| Those three, repeated at a load of about 50 | **a796f509** | | none showed its bug |
| The tests of single clauses, with `-slow` | **a796f509** | | 34 of 38 passed. **Four failed,** at a load of 430 to 550. D19: medians of up to 259 ms, where the limit is 100. D26: waits of up to 2.3 s, and D33: of 1.004 s, where it is 1. D77: of up to 11 s, where it is 2 |
| Those four, repeated at a load of 70 to 170 | **a796f509** | | all passed, but for D19's expected failure |
| D74 from a1363c0; from 415a7ea9, and back | **a796f509** | | passed. 415a7ea9 speaks another protocol, so the nodes refused to go one at a time, and went all at once |
| `regionfast bench locks`, three times, at a load of over 400 | **a796f509** | | the longest waits were 12.0, 7.1 and 11.6 s |

**The repeated run** played `unmounted-disks` a second time, with what it takes for mere restarts. But all three nodes had last been started by a
reboot, so their disks had no stamp pages. That is [the known wait](bugs/k33-three-replicas-gone-or-rebooted.md) for folders that a disk
hides. The scenario unmounts those, as the nodes advise, only in a round of reboots. So its final reading failed, and it printed promise 1 as `BROKEN`,
"not read at the end". When that advice was followed by hand on the kept folders, every range was healthy within 25 s. All 17,856 acknowledged appends
and 7,152 transfers were there, and none that had failed. The scenario has not been changed, so a run that is long enough to play it twice can fail in this way.
With `--restart process` it kept every promise, twice at 415a7ea9 and twice at a796f509 (seeds 291000431 and 291000432).

Every change to an existing fault test since 415a7ea9 was read, and none asks for less than before. The simulator's model of a CPU now has the
cap that a real process has, and one planted bug has moved to a test that catches it. The failover with 60,000 ranges and the losses at 70% of
the peak were not part of this check.

## The check of 09ce9c72

[The checks before it](check-of-the-new-data-path.md) have a page of their own. These ran once each, on five cores that they
shared with builds. The load average reached 63, and 5 to 9% of the relay's writes were late. No payment hung.

| Check | Seed | Result |
| --- | --- | --- |
| `ledger all` | 451000001 | passed; 12,973 payments committed |
| `ledger moving` | 451000002 | passed; 9,437 |
| `ledger groups` | 451000003 | passed; 8,657 |
| `ledger adds` | 451000004 | passed; 6,474 |
| `ledger calm` | 451000005 | passed; 3,172 |
| `power-loss` | 451000011 | passed; 7 rounds, 50,194 transfers |
| `regionfast verify` | 451000021 | every promise kept |
| The same with empty disks and lost regions, on a draft of b7e55ebe | 451000022 | every promise kept |
| Clause D78 | | passed; 13,976 sessions in 763 MiB |
| 150 seeds of the simulator, on a draft of 1d989eb8 | from 451100001 | passed |
| `TestGroupsDoNotWaitForASlowMember`, on that draft | 1 to 200 | passed; [its rare failure](bugs/new-hot-rows-pause.md) stays open |
| 120 seeds with `-episode migrations`, at eac80489 | from 451200001 | passed |

**Planted bugs.** All 78 of `kv/replica` and all 16 of `consensus` were caught. The run was stopped after 348 of the
simulator's 381, 192 of the 206 safety rules and 0 of the clock's 31. Three were missed, and are now caught:

- "No prepare lands below the closed timestamp" was hidden, since prepares are now stamped above `Earliest` too.
- "a lease is relieved again at once" rested on one seed, which had become another run.
- "an outcome does not raise the mark" passed its scenario, and now has a test in `kv/replica`.

Five more met a limit of five minutes that only this run had. "a gateway recovers its own large commit" and "a merge drops the
outcomes" were then caught by their own scenarios. "unknown outcome reported as failure" was caught by a scenario, and its random
seeds were not finished. "an outcome passes for the left's" and "a record goes below its keys' versions" have no verdict.

## The check of a1773680

This came after loads in blocks, subscriptions, vouchers, read marks, exact commits and the beat. The machine was busy.

| Run | Commit | Outcome |
| --- | --- | --- |
| Seeds 530,000,001 to 530,010,000 | df539319 | All passed. |
| Seeds 520,000,001 to 520,003,000 | bb9567b7 | All passed. |
| `regionfast verify`, seed 278455507 | a1773680 | Every promise was kept. |
| `SEED=52 checks/run power-loss` | a1773680 | It passed, with 43,938 acknowledged transfers in 7 rounds. |
| `checks/run ledger`, its first run | cbd86ee1 | Every clause passed, over 83,578 transactions. |
| The slow check D19 | c01a3218 | [A serial's transfer from us-east](bugs/new-serial-costs-two-trips.md) was up to 6 ms over its limit. |
| `.ci/race`, at a load average of up to 150 | 85f71da7 | Two tests ran out of time: `TestTheFeedHasEveryMemberOfAGroupInItsOrder` with `40003`, and `TestInsertsThatAreHiddenFromALargeReaderStillCommit` with `57014`. Both passed at c01a3218, under a lighter load. |

The checks of 4d8c395d and 274e5aa9 are [with the attacks of that day](attacks-on-read-marks-and-the-beat.md#the-checks-from-outside).

## The checks of ef833857, 595700aa and dc9547d4

Somebody who wrote none of the code ran these side by side, once each, on new seeds. The machine had 32 cores and other work, with a load average
of up to 214. No run lost a commit or gave a wrong answer. The check of 595700aa was stopped for that of dc9547d4, with five scenarios and two
clauses under way. An empty cell was not run.

| Check | ef833857 | 595700aa | dc9547d4 |
| --- | --- | --- | --- |
| `regionfast verify` | | passed, seed 9234101 | passed, 9235101 |
| The same `--with all` | | passed, 9234102 | passed, 9235102 |
| `ledger all` | | passed, 9234103; 1 payment hung | passed, 9235103; 15,054 payments committed |
| `ledger operated` | passed, 9223001 | passed, 9234104 | passed, 9235104; 8,098 |
| `ledger groups` | | passed, 9234105 | passed, 9235105; 7,767 |
| `ledger overlap` | passed, 9223002 | passed, 9234106 | passed, 9235106; 6,238 |
| `ledger moving` | | passed, 9234107; 5 hung | passed, 9235107; 10,372 |
| `ledger adds` | | passed, 9234108 | passed, 9235108; 12,872 |
| `ledger calm` | | passed, 9234109 | passed, 9235109; 3,406 |
| `power-loss` | | passed, 9234110 | passed, 9235110; 7 rounds, 39,662 transfers |
| Killed folders, backups and archives of 85308f66 and of a1363c0 | | both whole | both whole |
| `regionfast bench ledger` | | passed, 9234113 | passed, 9235113; 22,598 transfers checked |
| `selftest` | | passed, 9234114 | passed, 9235114 |
| `promises`, a seed for each scenario in order of name | 16 of 16, from 9223003 | the first 3, from 9234117 | 16 of 16, from 9235117 |
| `clauses -slow`, with both older builds | 37 of 38: **D28 failed** | 29 of the first 30: **D49 failed** | 39 of 40: **D49 failed** |
| Reproductions of the faults of 85308f66 | | 59 of 59 | 59 of 59 |
| Reproductions of earlier bugs | | 170 of 170 | 170 of 170 |

- Both failures were [the checker's own](second-reading-of-tests.md#changes-to-the-outside-checks). Mended, D28 passed twice on ef833857, and D49 twice on dc9547d4.
- A payment that hung had no answer for 45 s, near a fault. We did not find out why. None hung at dc9547d4.
- The new clause D91 failed on ef833857, as it should, since readers did not yet wait for a refresh.
- Seed 8211766 of `verify --with all`, which [breaks promise 3](bugs/new-schema-change-slow-after-a-loss.md), was not run on these commits.

## Sick disks, restarts and steady updates

Five nodes with the real round trips, on one machine of 8 cores, at 81714e0 unless it says otherwise. For the disks, the node with ten of twenty leases had a file system of its own, of 1 GiB,
and eight clients wrote to those ranges from the other regions. Only the restarts have a command of the project's; the rest was done by hand with `fsfreeze`, `fallocate` and `pgbench`.

| What was done | Times | Result |
| --- | --- | --- |
| Its disk is frozen for 15 s | 5 | it lost every lease; no client waited over 2.5 s, or saw an error; healthy within 3 s of the thaw |
| Its disk is full for 15 s: 20 MiB left, none left, and none while another program takes all that is freed | 3 | writes got `53100`, reads went on, and no node exited; writes were back within 0.2 s of the space. It then kept its leases, and now [gives them up](sick-nodes.md) |
| Every node is killed and restarted: `verify --scenario restart-all --restart process --duration 70s` | 6 | every range took a write after 6.6 s at the median, 8.5 s at most; the limit is 20 |
| The same with `--restart reboot` | 6 | 6.7 s, and 7.9 s |
| Reads with a bound of 5 s, of rows homed in eu-central that are being written | 3,000 each from us-west and us-east | median 0.70 and 0.75 ms, p99 6.8 ms; the limit for the median is 3 |
| A bridge partition of 20 s, with every transfer across it and to one hot row | 4 | no region waited over 2.3 s, or saw an error |

Steady updates were 500 rows of 600 bytes a second, to a table of 2,000, with `--memory 256MiB`. In every run the log stayed at 129 MB from the eighth minute. The rows peak at
about 200 MB before the first collection, and then stay between 107 and 163 MB. Memory took two [fixes](storage-tuning.md#old-versions-beside-the-new):

| Build | Minutes | Resident memory of the five nodes, after the first collection |
| --- | --- | --- |
| 21099ce | 50 | 105 to 346 MB, in swings |
| 08690a4, with old versions in place | 45 | 176 MB, creeping up to 319 |
| and giving the C heap's free pages back | 25 | 134 to 218 MB, with no trend; the build before had reached 296 by then |

## Seeds

The runs of 100,000 below each ran `./sim.test -test.run TestSeeds -test.timeout 0 -test.v -seeds 17000 -first N` on six machines of four cores, in 13 minutes.

| Commit | Seeds | Failed | Made-up time | Commits | Lost regions | Until every range took a write: median, most |
| --- | --- | --- | --- | --- | --- | --- |
| bf29705 | 2,000,001 to 2,102,000 | 0 | 802 hours | 10,143,960 | 18,491 | 2.5 s, 8.2 s |
| a7c51ed | 3,000,001 to 3,102,000 | 0 | 802 hours | 10,126,199 | 18,262 | 2.5 s, 8.3 s |
| 2381fed | 4,000,001 to 4,100,800, as twelve runs of 8,400 | 1, a stall | | | | |
| 0b64ee8, which mends that | the same | 0 | | | | at most 7.9 s |
| 229ce70, with no forced recovery; one machine | 5,100,001 to 5,114,000 | 1, a stall | 109 hours | 1,570,377 | 2,515 | 2.0 s, 7.5 s |
| The same, with `-episode wipes` | 20,001 to 28,000 | 0 | 79 hours | 1,675,455 | | |
| b8a3d30, which mends that stall | 5,200,001 to 5,212,000 | 0 | 94 hours | 1,336,292 | 2,158 | 2.0 s, 5.0 s |
| 6d1b5e7's protocol code, on four machines | 7,400,001 to 7,425,000, and 7,475,001 to 7,550,000 | 1, a stall | 776 hours | 11,425,691 | | |
| **1e8f4c0,** which mends that | 7,400,001 to 7,426,000, and 8,000,001 to 8,078,000 | **0** | 807 hours | 11,826,163 | 18,685 | 2.0 s, 6.8 s |
| 8f71973, with the new elections | 60,000 | 2, both [a late pre-vote](bugs.md#a-late-pre-vote-freed-a-follower-from-a-live-lease) | | | | |
| 1616261, after that was mended; one machine | 12,000 | 0 | 97 hours | 1,272,985 | | |
| d45b3cf, on 30 machines | 9,500,001 to 9,602,000 | 1, a stall after two wipes (9,581,448) | about 820 hours | | | |
| **67c923a,** which mends that | 9,500,001 to 9,598,000, and 9,601,501 to 9,605,000 | **0** | | | | |
| f558196, on 30 machines | 40,000,000 to 40,101,999 | 2, both stalls after a range's only voter lost power | | | | |
| **bab695d,** which mends those; on 83 machines | 100,200 of the same, with both of those | **0** | over 787 hours | 11,906,587 | 18,109 | at most 6.1 s |
| Between a1363c0 and 0b8d010, while its bugs were mended | 43,000 from 100,000,001 on, and some thousands more | 3 stalls (100,000,987, 101,171,579 and 7,700,212), all mended | | | | |
| **0b8d010** | 120,000,001 to 120,020,000 | **0** | 175 hours | 2,531,245 | 3,129 | 1.7 s, 4.8 s |
| Between 858e19d and 7dd41147, with the changes to lock queues, snapshots and removals | 23,000 from 130,000,001 on, 7,000 of them with `-hot-rows` | 1 stall after `recover` (130,022,173), mended | | | | |
| **9b74f952** | 140,000,001 to 140,010,000 | **5:** [an early `53000`](bugs/new-refused-after-a-short-wait.md), mended in 25a8ee90 | 91 hours | 1,339,214 | 1,428 | 1.7 s, 5.7 s |
| Between 6d63ac8e and 12fff79e | 15,000 from 150,000,001 on, and 9,000 from 170,000,001 on | 2 stalls after `recover` ([150,002,305](bugs/new-recover-waits-for-a-stalled-merge.md), [150,006,257](bugs/new-recover-misses-keys-that-await-a-snapshot.md)), mended | | | | |
| The same, with `-episode disaster` | 4,000 from 160,000,001 on, and 6,000 from 161,000,001 on | 7: [two stalls](bugs/new-recover-polls-a-dropped-replica.md) and [half a snapshot](bugs/new-half-a-snapshot-outlives-a-crash.md), all mended, and four where the test's verdict was wrong | | | | |
| Between 12fff79e and c10723cc | 210,000,001 to 210,113,400; 32,400 of them with `-hot-rows` or one episode | 2: [a stall](bugs/new-leaver-gives-one-node-all-time.md), mended, and [a wrong verdict](bugs/ruled-out/replicas.md) | | | | |
| d67db033 | about 35,000 from 230,000,001 on | **1,** [a stall that was left open](bugs/new-old-voters-return-after-a-restart.md) | | | | |
| aa0ce248 | from 240,000,001 on | not known: the run was cut off, and its output lost | | | | |
| Between b3e511a5 and 63ed1c0d | about 50,000 from 252,000,001 on, of all kinds, some with flushes between random batches | 3: a range with no leaseholder (253,201,497) and [rows that `recover` dropped](bugs/new-recover-drops-rows-of-a-survivor.md) (253,240,135), both mended, and [a gap that it left](bugs/new-recover-believes-an-old-lease.md) (253,161,287), mended later | | | | |
| b0a35b6a | 21,000 from 260,000,001 on, each with `-hot-rows` or one episode | **1:** [the old voters](bugs/new-old-voters-return-after-a-restart.md) again (260,011,131, with `-episode wipes`), still open | | | | |
| 63ed1c0d | 270,000,001 to 270,070,000, and stopped there for the fix | **1:** [a lease that went to and fro](bugs/new-two-survivors-relieve-each-other.md) | 639 hours | 9,488,413 | 10,166 | 1.6 s, 5.7 s |
| **3e3d45ff,** which mends that | 280,000,001 to 280,100,000 | **0** | 912 hours | 13,529,118 | 14,610 | 1.6 s, 5.5 s |
| Between 415a7ea9 and a796f509 | over 80,000 from 292,000,001 on, of all kinds. The last 40,000, from 310,000,001, were at 620bd0a3 | 0 | | | | |
| **a796f509,** the last fix | 320,000,001 to 320,100,000 | **0** | 911 hours | 13,499,598 | 14,400 | 1.7 s, 5.4 s |
| 1533a7c5, with the checks of rules as they apply | 420,000,001 to 420,010,000 | **1** (420,007,751), in which a new check missed a row that had rightly been collected | 106 hours | 1,879,866 | 1,378 | 1.7 s, 5.1 s |
| b5e9ac69, with the first steps of the new data path | 430,000,001 to 430,004,000 | 0 | 43 hours | 747,103 | 526 | 1.7 s, 4.8 s |
| **fc7570f9** | 440,000,001 to 440,010,000 | **0** | 106 hours | 1,892,286 | 1,361 | 1.7 s, 5.0 s |

Between 85308f66 and 1533a7c5, two seeds ended with a cluster that had not settled (7,300,055 and 7,310,199). [The cause](audit-of-the-tests.md#seeds-7300055-and-7310199)
was found much later. Both pass at 1533a7c5, where they are other runs, and the 24,000 seeds of the last three rows had no such end.

The quarter of a million seeds before the first row, on earlier commits, found two wrong answers and [nine kinds of stall](bugs.md#stalls-that-took-tens-of-thousands-of-seeds).
The last of them showed once in some 100,000 seeds, so rarer ones may well be left.

## Against PostgreSQL

| Version | Store | Statements that PostgreSQL ran | Another answer |
| --- | --- | --- | --- |
| a1363c0 | a real node | 3,385 | 16 |
| with [their fixes](bugs/new-hunt-for-relatives-of-q1-and-q2.md) | memory | 118,038 | 0 |
| the same | a real node | 19,672 | 0 |
| 7a29dccd, with window frames and grouping sets | memory | 107,982 | 0 |
| the same, `-histories` | memory | 108,850 | 5 |
| with [a fix](bugs/new-deferred-key-over-duplicates.md) for two of those | memory | 103,170 | 1 |
| the same | three nodes, two of them killed and paused in turn | 2,989 | 0 |
| e09ed887 | memory | 103,337 | 1 |
| 2257cc6f | memory | 103,313 | 0 |
| 674c19b2 | memory | 39,279, and 39,618 with `-histories` | 0 |
| the same | three nodes | 14,730, and 14,819 with `-histories` | 0 |
| 0ccc4f19, from seed 207020001 | memory | 103,199 | 0 |
| the same, `-histories` | memory | 104,163 | 3 |
| ce4a64d8, from seed 207030001 | memory | 103,120 | 0 |
| the same, `-histories` | memory | 104,045 | 1 |
| 953da5f3, from seed 255000001 | memory | about 32,000, and then it stopped | 0 |
| the same, from seeds 255001001, 255001401 and 255001801 | memory | 106,083 | 0 |
| the same, `-histories`, from seed 255010001 | memory | 111,075 | 1 |

Of the other three, one was the comparison's own fault, and two came of orders that PostgreSQL leaves open: which row
fails first, and whether the cascade of a WITH query comes before its main statement's check. The later two were
deferred checks that came due early: at a TRUNCATE, which is mended, and at an ALTER TABLE that failed on both systems.
The last five have no new cause. Four were deferred checks that came due at an ALTER TABLE and failed, where PostgreSQL
fails for another reason or goes on. One was again the cascade of a WITH query.
The run that stopped met the comparison's limit of a minute, at seed 255000327, on a busy machine. That query joins a
large WITH query to itself and has an EXISTS over it too. b3e511a5 met the same limit there.

## Scenarios under more seeds

At 1616261 every scenario was run under 40 more seeds (`-first 81 -stories 40`), and at a1363c0 under 70.
Three failed now and then beyond their usual four seeds, and [were replaced](bugs/flaky-tests.md). In one seed at
1616261, the hash that spreads a lost region's leases gave 25 of 41 to one of three regions, where
`TestALostRegionsLeasesSpreadAndStaySpread` allows 24.

## What the rare faults and requests found

| `--scenario` | What happens | What it finds at a1363c0 |
| --- | --- | --- |
| `former-machine` | A region moves, and returns to its former machines and their old folders while the current replicas are cut off | R1 |
| `unmounted-disks` | Three nodes in turn start with empty folders, and then with their own | R2 |
| `reboots-first` | Two regions reboot, and a third is lost 5 s after they are ready | R7, with `--ranges 20000` |
| `slow-rebuild` | Two regions reboot while an emptied node is being rebuilt | R8 |
| `wide-commit` | A region is lost just after it has acknowledged a commit across 1,000 ranges | A1 |
| `large-values` | Two regions miss three values of 20 MiB, and must catch up | R5 |

| `--with` | What is checked | What it finds at a1363c0 |
| --- | --- | --- |
| `wide`, `large` | A counter in 1,000 ranges, and one beside large values, is the same in all its rows, and fits its additions and real time | |
| `cursors`, `triggers` | Lists that are read through a cursor, or appended to by a deferred trigger, join the checks of all other lists | T2, T3 |
| `advisory` | No two sessions or transactions hold one lock at once and then release it without an error | T6 |
| `ids` | Always runs. Serial ids rise in real time, and commit in order under a row's lock, beside pollers and running balances | |
| `sequences` | No value is given twice | |
| `builds` | An index that a row does not allow fails with that row's error, ends no node, and is gone at the end | T1 |
| `loads` | Of COPYs that race for the same keys, each shows whole or not at all, in its table and in an index, also after a rewrite | |

To see it catch a feed that misses changes, build a `--bin` in which `hasAllWritesThrough` (`kv/replica/changes.go`)
ignores a follower's closed timestamp, and play `--scenario cut-region,one-way`.

With `--bin` at eb4638d, 40 s of `--scenario kill-gateway,cut-region --seed 1` found 95 wrong answers about the schema.
The search left 2 of 990 accounts undecided in one run, and 21 of 1,029 at `--rate 500`.

## What a seed plays and checks, in detail

**A run** founds a cluster of one to five regions with one to three nodes each, and starts 3 to 24 clients on 18 small accounts. They read, scan, total several spans,
lock, add within bounds, insert, delete, use savepoints and idempotency keys, read with a staleness bound, change the schema and cancel, both whole
and statement by statement. In one seed of four they also use and replace views, from caches under
[the catalog's lease](catalog-lease.md). Each seed picks about half of those programs and half of these faults:

- kills, losses of power, pauses, stalled and full disks, of one node, a few, a region or all;
- machines that stand still with their clocks for up to 300 ms, in about one seed in ten (`-episode migrations`);
- partitions, one-way cuts, bridges, cuts of one kind of traffic; lost, late, reordered and repeated messages; clocks that drift as far as is allowed;
- old disks, moves to another machine and back, torn copies and wipes, of no more than a minority at a time, also while another node is being decommissioned,
  and at the moment that a small cluster has grown to five voters;
- up to four machines that start without their disks, and later with them;
- splits (asked for, by load and by size), merges, dropped tables, new homes, drains, joins and decommissions, often with a fault aimed at the leaseholder in the middle.

A crash may keep any prefix of the batches of rows that were not flushed. A loss of power may keep any prefix of the
log's unsynced writes, and tear the last. One seed in four begins with *duels*, which depose each leader of a range soon
after its election. One in sixteen adds bursts of 48 transactions, so that batches are large. Two in five cut appends to
an entry or two, and two in three repeat inquiries and resent prepares some seconds late.

These rules are checked at the moment that they apply, in every seed and every story. A mistake need not reach a client.

| When | What must hold |
| --- | --- |
| A replica sends a vote | The vote is synced, is its only one in that term, and is not for a shorter log. |
| It acknowledges an entry, to its leader or to a gateway | It has synced that entry, in the leader's term. |
| It is elected | It is the term's only leader, has a majority's votes, and holds every committed entry. |
| A leader commits | The entry is of its own term, a majority has synced it, and every later leader holds it. |
| A replica applies an entry | The entry is committed, and all replicas apply the same one there. A transaction has one outcome. |
| A gateway announces a commit | Each participant has the record on the synced disks of a majority. |
| A batch of rows is written | No range's stored state is ahead of the rows of its newest commits. |
| A log is cut | The rows and the state are flushed up to there. |
| A lease begins, or serves | No two leases of a key share a timestamp. |
| A leaseholder answers from its cache of rows or from a filter | The store has the same newest version, or none. |

## Making verify catch a real loss

To see the whole tool catch
a real loss, give `--scenario old-disk --restart process` a `--bin` that fools the stamp page by keeping it on the disk:

```sh
#!/bin/sh
if [ "$1" = start ]; then export REGIONFAST_WITNESS_DIR="$4/witness"; mkdir -p "$4/witness"; fi
exec regionfast "$@"
```

## 100,000 seeds on dc9547d4

Of the 100,000 seeds from 800,000,000, all passed but 800028699, in which [a short stop of a clock went
unnoticed](stopped-clocks-by-margins.md#a-short-stop-that-one-of-two-nodes-did-not-notice). They took under an hour on the spare time of 32 cores.

## The checks of 1a52399e

These ran side by side on 32 cores, at load averages of 40 to 200. Some ran on 40c308aa, which has the same program.

| Check | Result |
| --- | --- |
| `regionfast verify`, three minutes of mixed faults | Every promise was kept. |
| The 58 reproductions of the faults of rows, clocks, errors, locks, rights and memory, and the four of V1 to V4 | 59 passed. **UA12, SA12 and MA1 failed** while under a tenth of the disk was free, which leaves no room for spilling. They passed once the disk had been cleared. |
| `TestANodeThatIsALittleShortOfCPUShedsClientsAndKeepsItsLeases`, seeds 1 to 10 | All passed. |
| Every package's tests but the simulator's | **`TestALiveNodeIsDrainedBeforeItIsRemoved` failed.** The node logged that its upkeep had waited six seconds, and its drain gave up on one unsettled commit. The test then passed 12 times of 12, and 11 of 11 on 94960018. We have not shown that the stall was the cause. |

An earlier run of all of CI, on c8b2a015, failed three tests. Two are mended, as [the second reading](second-reading-of-tests.md) describes. In the third,
`TestTheDelayDecidesWhenADeadNodeIsRebuiltAndTheRateHowFast`, an INSERT of 14 MB timed out under the race detector, while the machine was under 5% idle. It then passed three times of three.

Eight independent tests of the real programs, three of 94960018 and five of the fixes, found 32 faults. Those have the letters EA, FA, GA, HB, IB, JB, KC and LC in [the index](bugs/README.md).
The fixes had brought in nine of them. The fixes of the IB, JB and KC faults have had no such test yet.

## The checks of 8a55074f

10,000 seeds from 2701200000 passed. All of CI passed once, and then [failed four tests](ci-on-a-busy-host.md) on a host that took a third to a half of the CPU.
Rolls from 0.1.0 and from 94960018 collapsed at a load average of 200, and lost nothing. A third, from 0.1.0, met its limits going forward, and missed them in its other stages, with a p99 of 318 to 494 ms. None has been repeated on a quiet machine.

## The checks after the work on witnesses and busy accounts

| Check | Result |
| --- | --- |
| CI on 57c057e2, at a load average of 250 | It failed `TestPlantedBugsStillFit`, `TestAFullNetworkIsNotFilledFurther` and `TestASubscriptionOutlivesItsWorker`, which are mended. We stopped it during the race detector's step. |
| The ten reproductions of busy accounts on 517167b1, three at once, while the host took 40% of the CPU | PA1, PA3, PA4, LA1, LA3 and LA6 passed. **PA2 waited 11.2 s, and HA2 11.8 s.** LA2 and LA4 were too slow before their faults to give a verdict. |
| Seed 94002063 on 8fa1e891 | **A cluster of four nodes in two regions was not whole within a minute.** One node said that too few others answer. The seed passes on later commits, with other timings, and the cause is not known. |
| `TestPaymentsStayQuickBesideAHalvedNodeThatKeepsItsClients`, seed 5 | **p99 was 321 ms,** and its limit is 300. |
| `TestABusyRowKeepsItsRate...`, seed 8 | **A payment waited 6.3 s,** and its limit is 6. |
| An independent test of these changes on real nodes | It found NB1 and NB2, which are fixed, and no wrong answer. One run of `ledgercheck` with 700 payers, on 90a6fcde, left 456 payments unanswered for 45 s, and was not repeated. |
| 10,000 fresh seeds from 2701300000, on 26df13c3 | **One failed,** which is [NB3](bugs/94960018/nb3-three-nodes-stay-behind-after-a-short-stop.md). |
| LA2, LA4, PA2 and HA2 again on 16282f6c, on a calm host beside CI | LA2 waited 0.5 s, PA2 4.2 s, and HA2 7.6 s, so those passed. **In LA4 other accounts' transfers waited 8.7 s,** since each of the merchant's tries held a connection for 0.43 s. |
| `regionfast verify` on 16282f6c | Every promise was kept. |
