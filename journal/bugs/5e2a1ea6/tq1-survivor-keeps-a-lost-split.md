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

**Fix.** Every replica raises the range's generation by 16,384 when it applies the first entry after such a leap (`repair.AfterWaiver`).
That takes no proposal, and reaches a node that was away during `recover` too. A frozen range does not leap, or it would outrank its own merge.
Nor does one whose poll finds that a survivor has a half which it does not know of: the leap would end that half, and its commits.
By reading, such a range's keys then stay out of reach, as they did before.

We did not have nodes forget the entries of dead publishers. The missing node would bring them back if it had only been cut off.

**Test.** `TestASurvivorForgetsTheSplitsThatAnOverrideGaveUp` in `sim` fails without the fix.

**Cost.** One comparison for each entry that is applied. If the missing node is started again, it may drop the halves of lost splits before it removes itself.
