# The first range was rebuilt behind the ranges of other shards

Status: fixed.

**How it showed.** `TestTheRegisterIsRebuiltBeforeOtherRanges` failed about one seed in twenty. Changes to replication
made its third seed one of those. After 10 s the first range was still in line, and had been sent nothing.

**Cause.** The first range goes first in its own shard's queue. But the shards of a node take turns at a flow as equals,
and under a low cap each turn takes a second or more.

**Fix.** While the first range waits for a turn, the other shards send only what a majority needs, and greetings.

**Test.** That scenario, unchanged, with `-stories 120`.

**Cost.** Other ranges wait for as long as the first one takes to send.

## The other priorities

They too held only within a shard. `TestRangesWhoseLeaseIsToGoHomeCatchUpFirst` failed about 3 seeds in 100, since a
shard with few ranges of that home spent its turns on others. Now a shard that waits for a turn holds back all the
shards whose work is less urgent. One that never waits holds back nobody, as the flow then has room for both.

| Ten seeds, under a cap of 64 KiB/s | Before | With priorities across shards |
| --- | --- | --- |
| Leases at home when half of the replicas have caught up | 19 to 29 | all 31 |
| Until all have caught up | 20.2 to 20.5 s | 20.3 to 20.8 s |

Those figures are from a draft in which every shard with work held the others back. The flow may idle for 0.3 s after
each priority. The scenario now demands 30 leases, where it asked for 20, and fails without the fix in CI's seeds.
