# `recover` dropped old rows that a survivor had

Status: partly fixed.

**How it showed.** Rows were written once, and ranges then split, merged and moved while some nodes lagged. Most nodes were
lost. A survivor had a replica with those rows when `recover` began. Afterwards their keys had started again empty. The
fifth seed that was tried showed it. No test had looked at rows after a disaster.

**Cause.** A replica that had missed a split was cut short, or ended, because another survivor had a newer range among its
keys. It cleared all that it gave up, also where the newer range had no survivor. A snapshot from a range that still had a
majority did the same before the command was given. And a merge that was not known to be committed went with its rows.

**Fix.** Such rows stay on the disk during a recovery, whenever their keys have no range with a live majority, and while
a node with room awaits a snapshot of them. The last is for a survivor that wakes from a pause, and hears of a merge
before it hears of the disaster. The search for gaps then starts a range with the newest of them
(`kv/replica/leftovers.go`).

A snapshot of a range that is new to the node still clears them when it begins. To merge it over them would bring back
[rows that the range has since discarded](new-half-a-snapshot-outlives-a-crash.md), with no disaster at all. Left to try:
receive such a snapshot apart, and put it in their place when it is whole.

**Test.** `TestAnOverrideKeepsEveryOldRowThatASurvivorHas` in `sim`, and `leftovers_test.go` in `kv/replica`.
On six processes, with one survivor stopped during fourteen splits, 6d63ac8e kept 2,400 of 3,000 rows, and this build all.
`TestAnOverrideKeepsTheOldRowsOfASurvivorThatHasHalfASnapshot` in `sim` is expected to fail. With pauses and merges, three of
seven runs on real processes still ended with empty keys, and the one that we traced was that case.

**Cost.** Protocol 20: one more message, and a longer answer in the search for gaps. A node gets back the room of what it
drops some seconds later, and not at all while that range lacks a majority. Such rows are remembered only in memory. If the node restarts
before `recover`, they are given up as before, and their room comes back only when a range takes their keys there.

**Known issue.** If most of a range's replicas are lost for good, `regionfast recover` may start its keys again empty although
a survivor had old rows of them a moment before. That is so if the survivor had missed a split or a merge, and had then begun to
catch up or was restarted. A node's log names those keys. Restore them from a backup.
