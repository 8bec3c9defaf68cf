# TY2. A subscription that is dropped after its table holds history for ever

Status: fixed. Found by an independent test of the drivers and connectors. [The fix of TT5](tt5-lapsed-hold-ruins-a-table.md) took away the limit that ended this hold.

**Promise.** Old versions are collected after `version_retention`, and the space of deleted rows and dropped tables comes back.

**How it shows.**

1. A node with `--memory 256MiB` and `change_retention = '1min'` subscribes to `entries`. One transaction of the source inserts 30,000 rows of 20 KB.
2. Once the log says "applied in parts", give the move up: `DROP TABLE entries`, and then `DROP SUBSCRIPTION`. It may be disabled first.

`regionfast.history_holds` still lists the subscription, not lapsed, after 90 s and a restart. That was so in two runs of two. It is empty if the subscription is dropped first.
So no node collects an old version of any table again. No command releases that hold, and no alert names it.

**Cause (read).** Only a worker releases the hold, in `release` of `sql/subscription/parts.go`. `command.drop` in `statements.go` waits only while some table is withheld, and does not release it.
A disabled subscription with no withheld table gets no worker either.

**Fix.** The commit of any change of the catalog that leaves a subscription no withheld table releases its hold. The worker's own release is such a change.

**Test.** `TestATableThatIsDroppedAmidPartsLeavesNoneInAFeedAndNoHold`, which was seen to fail without the fix.
