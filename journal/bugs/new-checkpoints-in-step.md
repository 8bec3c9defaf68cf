# All nodes checkpointed in step

Status: fixed.

**How it showed.** In a soak, four of five nodes compacted within 0.2 s of each other, so no quorum hid the stall.

**Cause.** `core.New` added jitter to the interval only if its caller passed no limits. The server has passed its own since
82901861, so the jitter was dead code, and no test looked at it.

**Fix.** The jitter applies unless a caller asks for exact checkpoints, which only the simulator does.

**Test.** `TestNodesWithLimitsOfTheirOwnCheckpointOutOfStep` in `server/core`.

**Cost.** A restart applies up to a quarter more log. [Priorities](../priorities.md) has the rest of that soak.

The test was seen to fail with the jitter only under the default limits.
