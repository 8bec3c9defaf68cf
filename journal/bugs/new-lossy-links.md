# Links that keep breaking, but pass most messages, can hold a client up for over 10 s

Status: open.

**How it showed.** In the simulator, some or all of one node's links flapped for 30 s, at a random rhythm. Where the breaks
lost messages, some client of another node went 10 to 32 s without a commit in 18 seeds of 100. Where they only held messages
back, as TCP does, it was 5 of 100. Most of those clients were changing the schema. No answer was wrong.

**Cause.** The node loses too few probes to be [found sick](new-flapping-node-keeps-its-leases.md), or is found well again
between breaks, and keeps its leases. Work that needs many trips in a row through it then pays for a resend in most of them.

**Fix.** Counting lost probes, and going round such links, brought the 32 seeds of 100 down to 18. A lower threshold would move
leases for one short break. Left to try: remember a peer's breaks beyond the end of its liveness, and count them over a minute.

**Test.** `TestASchemaChangesWithin10sBesideANodeThatLosesAThirdOfItsMessages` in `sim` is expected to fail.

**Cost.** None.

**Known issue.** A node whose network links break every second or so, but work most of the time, may keep its leases. Schema
changes, and less often other writes, can then wait 10 to 30 s. Stop or drain such a node.
