# HB2. `recover` wrote a returned node off again

**Status:** fixed. Release 0.1.0 has it.

**Who found it.** An independent test of the fix of [GA3](ga3-recover-writes-off-the-replacements.md).

**How it showed.** Three regions were cut off, and the operator ran `recover`. They came back, and the cluster was healthy after 27 s. The two survivors were then cut off, and seized nine ranges again. All 54 commits that
the other three had acknowledged were lost.

**Cause.** A missing node counted as written off whenever it was silent during the order's minute. The first fix spared only new members. We had thought of this case, and passed over it because the manual forbids
starting the missing nodes. But nodes that were only cut off come back by themselves.

**Fix.** A shard strikes a node from an order once it has seen it live. It ignores the order's first two seconds, in which it may not yet have noticed a death.

**Test.** `TestAnOverrideWritesOffNoNodeThatHasComeBack` fails without the fix.

**Cost.** If a missing node shows itself for a moment and then dies, ranges that have yet to be recovered need a second `recover`.
