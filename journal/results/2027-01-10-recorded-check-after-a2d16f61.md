# A recorded check of the changes after a2d16f61

Each build was tested soon after it was made, on a machine of 32 cores that other work kept very busy. *Load* is its
load average. Every run is listed, the failed ones too. None of them lost a commit or gave a wrong answer.

## What was found

| Find | State |
| --- | --- |
| A partial snapshot was built on what a fork had left behind, so replicas differed in 2 of 30 seeds. It took two new changes together. | Fixed in 000670b5 |
| When over 32 nodes joined at once, a node took itself for a fork. | Fixed in d559c6e6 |
| The simulator hung at seed 52000130. The fault was its own. | Fixed in 0c2c5727 |
| A COPY that reached a sick node got `08006`, where `57P01` was due. | Fixed in 1497d62a |
| Three tests of subscriptions held a copy up with an open INSERT, which no longer takes a lock. Two failed now and then, and none was sure to test its case. | Fixed in 81cef719 |
| A range stayed without a leader after `recover`, in 1 of 600 disasters. | [Open](../bugs/cb830dda/half-dropped-replicas-block-recover.md) |
| With two nodes in a region, 19 replicas were still catching up after 240 s, with 45 MiB to go. That was in both of two runs, at loads of 200 to 290. | c388d4ee removes two possible causes |
| A node that could get six cores called itself sick for 51 s, and `verify` failed as its cluster did not settle. | Seen once. See the last section. |
| The planted bug "the log is cut under a snapshot" was no longer caught, since a second snapshot is now small. | A new test catches it. |

## The real programs

| Run | Build | Load | Result |
| --- | --- | --- | --- |
| 108 pairs of transactions that insert the same unique keys | 5f3b1619 | | Passed |
| The ledger, `operated`, seed 501: 15 nodes, TLS, an ordinary role, 66,535 transactions, 11 faults | 5f3b1619 | 120-225 | Passed |
| A history of 9,111 transfers, seed 503: 15 nodes, 19 faults, 15 nodes replaced | 000670b5 | | Passed. Writes were back within 1.9 s. |
| The model of storage, seed 502, for 580 s | 000670b5 | | Passed |
| 52,374 draws from sequences under faults, seed 504 | 000670b5 | | Passed |
| The same with 33,878 draws, seed 511 | 31c725ad | | Passed |
| Cached batches with a change of rights or schema in between, beside PostgreSQL, seeds 505 and 512 | | | 7 of 42 and 3 of 40 answers differ. Those are `0A000`s, another of two errors that apply, and PostgreSQL's own stale plans. |
| Losses of power, seed 508: 7 rounds, 32,581 transfers | 3a7ebd2c | | Passed |
| Returns and rebuilds from old copies among splits and merges, seed 507, with about 70 partial snapshots | 3a7ebd2c | | Passed |
| The same with two nodes in a region, seed 510, twice | 31c725ad, 26168923 | 200-290 | **Failed** by the slow catch-up above. The three rounds before it, with about 100 merges, agreed. |
| Stale reads on a node that is cut off | | | As at a2d16f61 |
| `verify --scenario long-absence,slow-machine`, seed 513 | 26168923 | 160-230 | All promises kept. Schema changes took 7.5 and 9.2 s. |
| `verify`, mixed, for 4 minutes on 15 nodes, seed 520 | d979b504 | 120-285 | All promises kept. Every range took a write within 7.0 s. |

## The cases of earlier reviews

These were run at 0c2c5727, side by side, at loads of 110 to 350.

| Suite | Passed | The others | Repeated |
| --- | --- | --- | --- |
| Faults | 58 of 59 | U4: a transfer took 196 ms beside a lock, and 108 ms without. | At a load of 354, both this build and a2d16f61 were too slow for the case to judge. So was d979b504, at 80-285. |
| Bugs | 165 of 170 | R7: 36 of 40 ranges took no write 30 s after a loss. R6 and P5: `40003`. S9: `57P01`. | All four passed at a2d16f61 (load 135-215) and at a55068fd (load 90-115). |
| | | The case of lost power, with its seed 1, could not mount a disk again in its second round. | The same at d979b504, twice, and at a2d16f61. See the last section. |
| Hunt | 155 of 162 | KB30, KB31 and KB40, as at a2d16f61. | No |
| | | Z4, Z1 and KB44 could not carry their loads even before the fault. | At d979b504 (load 80-220) Z4 passed, KB44 did the same, and Z1 **failed**: 76 transfers waited over 10 s, and one 15.0 s. At a2d16f61 (load 105) Z1 failed with one wait of 10.2 s. |
| | | KB47: CREATE INDEX took 20.3 s. | It **failed** with 11.7 s at d979b504, and with 10.2 s at a2d16f61, beside Z1. |

## The simulator

| Run | Result |
| --- | --- |
| The short tests, at a load of 150 | Timed out after 10 minutes, with no failure until then |
| 500 seeds from 7700001, and 500 from 8812001 | Passed |
| 2,000 seeds from 52000001, at d559c6e6 | **Stopped** by the simulator's hang |
| 600 disasters from 51000001, at d559c6e6 | **One failed**, as above. 1,200 passed at a2d16f61. |
| The test of an override beside a survivor that missed a drop, over many seeds | Its set-up **fails** at seed 5001, as it does at a2d16f61. |

## Again, on a quieter machine

The load was 20 to 60.

| Run | Build | Result |
| --- | --- | --- |
| KB47 | c388d4ee | Passed in 9.0 s, beside 8.8 s at a2d16f61 |
| Z1 | c388d4ee | **No verdict**: the rig refused a request. Perhaps the first range had no known leaseholder for a moment. a2d16f61 passed beside it. |
| U4, Z1, Z4 and KB44 | 6a068863 | Passed |
| Lost power, with the rig of `checks` | c388d4ee, 6000843a | **No verdict**. That rig gives nodes mount namespaces, which would keep a dead file system alive. |
| Lost power, with the case's own rig | 6a068863, 6000843a | Passed |
| Returns and rebuilds with two nodes in a region, seed 510 | c388d4ee | Passed. That does not show the slow catch-up to be mended, as the load was far lower. |
| Faults | 6000843a | 59 of 59 |
| Bugs | 6000843a | 168 of 170. One is lost power, as above. In O13 the restore finished although it was interrupted. That passed three more times, as at a2d16f61. |
| Hunt | 6000843a | 159 of 162: KB30, KB31 and KB40 |
| The tests of the feed's order, at least thresholds | 6000843a | Passed |
| `verify`, mixed, on 15 nodes, seed 521 | 6000843a | **Failed**, with the five promises kept: 7 ranges were not healthy 60 s after the last fault. See below. |
| `verify --scenario outlast-catalog,handovers`, on 15 nodes | 6000843a twice, a2d16f61 once | Passed |

During most of that minute one node judged itself sick, and gave up its leases. A range whose lease is away from its home
is not healthy, so that is the likely cause. The node's reason was "its work waits 21ms for a core, and its peers' 3.8ms; it can get
6.56 cores, and they 15.68". It stayed sick for 51 s, though no fault was meant to slow it. The rule that judges by the supply of CPU is new
(0077760f), and may be too eager on a shared machine.
