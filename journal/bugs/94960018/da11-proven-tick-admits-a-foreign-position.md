# DA11. The feed accepted a position that it had never sent

Status: fixed. It first showed as one failure of `TestASecondReaderDoesNotHideALostHistory`, and an independent test found the cause. Release 0.1.0 has it.

**How it showed.** After a cold start, a second reader was sent one commit, and hung up. A position in that commit's tick, with no tag, was then accepted, and the commit was skipped.

**Cause.** A slot lists the ticks that need no look-up. The last commit that was sent went into that list, and so did the tick of any starting point. A listed tick then passed with or without its tag, and the slot's confirmed tick passed with any tag.

**Fix.** A listed tick vouches only for its tagged end, and for the changes of its commit. Any other starting point is listed whole, as is the argument of `pg_replication_slot_advance`. The confirmed tick passes only bare, as the catalog shows it, or with its own tag.

**Cost.** None. An older build passes over the new items of the list, and looks those positions up.

**Tests.** `TestTheLastCommitThatWasSentVouchesForNoOtherPositionInItsTick` in `server/node`, and `TestAKnownTickVouchesOnlyForThePositionsThatWereGivenOut` in `sql/feed`.
