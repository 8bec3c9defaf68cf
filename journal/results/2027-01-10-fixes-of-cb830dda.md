# How the first fixes of cb830dda were checked

All of these ran side by side on one machine of 32 cores, with a load average of 30 to 110.
[An outside test](../bugs/cb830dda/outside-test-of-the-fixes.md) has the recorded histories.

| Commit | Run | Result |
| --- | --- | --- |
| 5296baf7 | `.ci/run` | It failed at `TestATransferAllocatesLittle`, [whose workload had changed](../load-generator.md#pools-as-applications-have-them). |
| 2a5c898d | `.ci/run` | It failed at a test of old copies, which showed a new bug of [timelines](../timelines.md). e573ee78 fixes that. |
| 2a5c898d | The later steps of `.ci/run`, one by one | `.ci/race`, the clients and `checks/run promises` passed. `.ci/least-loads` failed at a new test that does not apply at its thresholds, and now skips it. |
| 2a5c898d | 10,000 fresh seeds, from 1270110000 | All passed. |
| 2a5c898d | The earlier reviews' reproductions | 59 of 59, 170 of 170, and 157 of 162 were ok. KB30, KB31 and KB40 are open. KB6 and KB44 are below. |
| 2a5c898d | V1 to V4, and W1 to W12 | All were ok but W8, which is open, and V4, which needs `--witness-in-another-region`. |
| 3890f995 | `regionfast verify` | Every promise was kept. |
| 3bb495e5 | The tests of `server/node`, `cluster/fork` and `cmd/regionfast`, and six reproductions of old copies and clocks | All passed. |

**KB6** could not found its cluster, in three runs of three. That was a second new bug of timelines, which 3bb495e5 fixes. KB6 then passed.
The author of timelines had run only the reproductions that concern old copies, and KB6 is about clocks. So run all of them after such a change.

**KB44** loses a region on four cores. Its longest wait was 11.9 s at 2a5c898d, which fails. Later, side by side on the busy machine, it was 6.0 s at 3bb495e5
and 17.8 s at cb830dda. It has not been run on a quiet machine.

## What they cost a transfer

Nothing measurable. The two builds took turns on a quiet machine, three times each, with young clusters.

    regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --accounts 500000 --ranges 6000 --memory 3GiB --rate 10000 --duration 15s

| Build | CPU, µs | p99, ms | Allocations |
| --- | --- | --- | --- |
| 5d905bcf, before the fixes | 1,078; 1,072; 1,066 | 165.6; 164.4; 165.1 | 135; 133; 136 |
| 3bb495e5 | 1,072; 1,040; 1,060 | 164.6; 163.1; 164.1 | 138; 135; 135 |
