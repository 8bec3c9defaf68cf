# A drain that had failed could never succeed

Status: fixed.

**How it showed.** In a run of ledgercheck with overlapping faults, seed 291000302 at 8d09f522. `node drain` rightly gave up while
another region was paused. Each repeat then failed at once with the same words, for three minutes after the pause. No commit was harmed.

**Cause.** A node drained only once, and kept that result for every later command, and for SIGTERM.

**Fix.** It keeps only a success. Commands that overlap still share one try.

**Test.** `TestADrainThatHasFailedCanBeRepeated` in `server/node`.

**Cost.** SIGTERM after a failed drain tries again, which takes 3 s if nothing has changed.
