# A few payments wait over 10 s among hot rows, with no fault

Status: open. The ledger's check from outside found it. [Four causes are mended](../../hot-rows-and-lockers.md), and the check has since passed with seeds 1, 2 and 3. A few payments still wait so long.
The rest of this page is from before that.

**How it shows.** `checks/run ledger groups` has 150 payers, whose payments lock and add to up to three hot rows each. Its first fault pauses us-east for 35 s, some 15 s after the load starts.
Payments that us-east had held for 3 to 14 s by then get no answer in 45 s, and the check fails. No answer was wrong.

| Commit | Run | Load average | Payments that hung |
| --- | --- | --- | --- |
| 5dd637ad | `moving` | 95 | 1 |
| 5dd637ad | `groups` | 88 | 5 |
| 684e5571 | `moving` | 224 | 0 |
| 684e5571 | `groups` | 224 | 1 |
| 684e5571 | `groups`, for 75 s | 25 | 3 |

**Cause.** It is not traced. We first blamed the crowded machine, and the last run, which had it alone, shows that to be wrong.
It may be [the hot rows' pauses](../new-hot-rows-pause.md), made longer by [the trips to witnesses](witnesses-slow-a-region-of-one.md) that are made under locks.

**On full cores it is far more than a few.** [Two later runs](../../results/2027-01-10-recorded-check-of-0.1.0.md#the-recorded-runs) had 150 payers on 15 nodes with TLS, eight cores in all, and a fault every 40 s.
At 0.1.0, 2,894 of 25,931 attempts took over 10 s. At a2d6dd99, 2,973 of 21,835 did. The check failed both times, with seed 701 and `--secure --nodes-per-region 3 --backups --payers 150 --duration 9m`.
With no fault, on five nodes that shared their cores with five more, 512 attempts at 0.1.0 took that long beside 4,708 commits.

**Test.** That check failed, and its limit is unchanged. CI does not run it, as it is timed and takes nine minutes.
What is left hits one payment in thousands, so no quick test is expected to fail. `CHECK_FLAGS='--faults none --duration 45s' checks/run ledger groups` prints the longest waits.
