# The first range was rebuilt behind the ranges of other shards

Status: fixed.

**How it showed.** `TestTheRegisterIsRebuiltBeforeOtherRanges` failed about one seed in twenty. Changes to replication
made its third seed one of those. After 10 s the first range was still in line, and had been sent nothing.

**Cause.** The first range goes first in its own shard's queue. But the shards of a node take turns at a flow as equals,
and under a low cap each turn takes a second or more.

**Fix.** While the first range waits for a turn, the other shards send only what a majority needs, and greetings.

**Test.** That scenario, unchanged, with `-stories 120`.

**Cost.** Other ranges wait for as long as the first one takes to send.
