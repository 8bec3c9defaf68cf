# Rows of half a snapshot outlived a crash, and joined a later replica

Status: fixed.

**How it showed.** In simulator seed 160001301 with `-episode disaster`, `recover` started some keys again empty. One
replica of the new range had rows all the same, until the consistency check rebuilt it. It could have given wrong
answers meanwhile.

**Cause.** A node that is killed while it takes a snapshot keeps the rows so far, under keys that no replica holds. A
later snapshot or merge keeps whatever recent rows it finds, since they were committed. That is wrong if the range has
lost them in an unsafe recovery, or has discarded them with their table.

**Fix.** A range keeps nothing that it finds under the keys that it gains. At first it cleared them. Now a snapshot or a merge
[replaces their rows as it goes](new-recover-drops-rows-of-a-survivor.md). That also covers a snapshot that follows half of
another with no crash between them, which the first fix had missed.

A replica also gives up a snapshot when it applies a split that takes some of its keys. The rows so far could go with the
new half, and the snapshot was then installed without them. Only a test has shown that.

**Test.** `TestRowsThatNoRangeHeldDoNotJoinTheNextOne`, `TestASnapshotKeepsNothingOfOneThatBrokeOff` and
`TestASnapshotThatHasLostSomeOfItsKeysIsNotInstalled` in `kv/replica`. The seed passes.

**Cost.** None.
