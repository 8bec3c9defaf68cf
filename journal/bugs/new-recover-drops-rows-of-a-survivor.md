# `recover` dropped old rows that a survivor had

Status: fixed.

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

That left three ways to lose such a *leftover*, and a second fix closed them:

- A snapshot of a range that was new to the node cleared it when it began. Now each chunk replaces only its own stretch
  of keys, and the leftover ends when the snapshot is installed. If that breaks off, each key has its old row or the
  sender's. A merge does the same, or a crash within it would leave neither.
- Only memory knew of it. Now it has a note in the store, which is written and removed in one batch with the state that
  gives up or takes its keys.
- A snapshot of a range that had discarded rows wiped the replica, with the rows that had since split off. Those now stay
  as a leftover too.

To merge a snapshot over a leftover, as over a replica's rows, would bring back [rows that the range has since
discarded](new-half-a-snapshot-outlives-a-crash.md). To receive it apart, or to set the old rows aside, would write up to
512 MiB twice and need room for both. We built neither.

A node still drops what it is no longer a member for, or has no room for, while that range has a live majority.

**Test.** The tests in `sim/keptrows_test.go` and `kv/replica/leftovers_test.go`. Each of the three ways has one that fails
without its part of the fix. On six processes, with one survivor stopped during fourteen splits, 6d63ac8e kept 2,400 of 3,000 rows,
and the first fix all. With pauses and merges, three of seven runs on real processes still ended with empty keys then.
In four more such runs, two with a restart, b3e511a5 twice lost over half of the rows, and the second fix none.

Somebody else then attacked the second fix, and found nothing: with 4,000 seeds, with eleven real clusters that crashed some 760
times between batches, three of them on folders of older builds, and with 30 damaged stores. Reading showed one race, which is
older and was not reproduced: a snapshot for a removed replica might be dropped between a split's saving a half and opening it.
[It has since been closed](94960018/k8-snapshot-dropped-beside-a-split.md).

**Cost.** Protocol 20: one more message, and a longer answer in the search for gaps. Disk format 13: the notes. Older folders
open as they are, but an older build cannot open one that has a note. A node gets back the room of what it drops some seconds
later, or as a snapshot replaces it, and not at all while that range lacks a majority.
A start looks into every gap between its ranges. With 60,000 of each, opening the replicas took 0.6 to 1.3 s on a busy machine,
and up to 4.6 s once when there were stray rows to clear.
