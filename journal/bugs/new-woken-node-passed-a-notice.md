# A woken node passed the notice of a change that had committed

Status: fixed. It came with ab05d64d, and was in no release.

**How it showed.** After [the late exact record](new-late-exact-record.md), we looked for other new rules that trust the gateway's clock.
In a story, a node that had been stopped for 300 ms then read a view as it was before an acknowledged change.

**Cause.** A reader passed every notice whose change had to commit above the reader's timestamp. A node may have vouched for a
timestamp that lies ahead. If it then acknowledges a notice and is stopped, it wakes with a Latest that is still below that one.

**Fix.** A reader passes only the notices that arrive while it waits. A change that was acknowledged before it began had its notice earlier.

**Test.** `TestAFrozenNodeSeesAChangeAboveWhatItHasVouchedFor` in `sim`.

**Cost.** A transaction that has begun earlier, and now reads another part of the schema, waits for a change of that part which is under way.
It did so before ab05d64d too.
