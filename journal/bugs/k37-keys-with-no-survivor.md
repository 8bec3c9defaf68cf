# K37. After `recover`, keys with no surviving replica stayed unavailable for ever

Status: fixed.

**How it showed.** Their table could be neither read nor refilled, and no node could be removed.

**Cause.** Only a surviving replica could carry a range on.

**Fix.** Ten seconds into the recovery, the first survivor asks all the others which keys they hold. Where two rounds
show a gap, and no missing node has come back, it starts an empty range and logs the keys (`kv/replica/gaps.go`). That
transfers can be torn is unavoidable, as the commits are gone.

**Test.** `TestAnOverrideStartsEmptyRangesWhereNoneSurvives` in `sim`.

**Cost.** Protocol: two messages. If there is a gap, all missing nodes are removed first. One that came back would
otherwise drop what may be the only copy of those keys; now it is refused, and its folder is left as it is.
