# TQ1. After `recover`, a survivor keeps a split that was lost, and cannot reach its keys

Status: fixed. Found by an independent test of the fixes of membership. Release 5e2a1ea6 has it too.

**The promise.** [The manual](../../../docs/operations.md) says that ranges carry on within a minute of `recover`, even if
rebooted nodes only had to do without a missing one's word.

**To repeat it.**

1. Start five nodes, and a sixth with no replica of the table. Ours was in a sixth region. Make a table with two rows.
2. Kill nodes D and E. Take copies of the folders of B and C.
3. Split the table with `regionfast.split_at`, and read it through the sixth node, which stays up throughout.
4. Kill A, B and C. Put the copies back, remove those two nodes' stamp pages, and start all but A.
5. Run `regionfast recover --accept-data-loss`, and read the table through each node.

Four nodes answer within 15 s. Every read through the sixth times out, although it says that it is ready. Only its own `status`
shows unavailable ranges. A second `recover` does not help. A restart of that node does.

It showed in 5 of 5 runs with splits, in one with a merge, and in one on 5e2a1ea6. A run with no split passed.
After one lost split, the removal of A ended it. After eight in a row it outlasted that, and a restart of each of the other four (2 of 2).

**Cause** (read). A range that only does without a voter's word leaps in term (`recovery.clearedTerm`), but keeps its generation.
`directory.Entry.newerThan` compares generations first. So the lost entries stay in that node's directory until the real range's
generation has caught up with theirs.

**An attempt that failed.** In c5068ad5 every replica raised the range's generation by 16,384 when it applied the first entry after such a leap.
A frozen range did not, nor one whose poll found that a survivor had a half which it did not know of. That passed the test below.
But the poll asks only the range's voters, so the old range outranked sound halves on other nodes, and [their commits were lost](tw1-leap-overrides-a-sound-range.md).
That is worse than this bug, so we undid it. A sound leap would need the word of every node.

We did not have nodes forget the entries of dead publishers. The missing node would bring them back if it had only been cut off.

**Fix.** That of [TQ2](tq2-old-range-outgrows-sound-halves.md). The sixth node's directory shows that the range is overtaken, so it recovers by a bid, which has every survivor's word.

**Test.** `TestASurvivorForgetsTheSplitsThatAnOverrideGaveUp` in `sim` fails without the fix. It is again as it was before the attempt was undone.
