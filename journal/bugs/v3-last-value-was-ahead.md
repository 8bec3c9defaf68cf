# V3. A sequence's last_value was ahead of nextval, and then fell

Status: fixed.

**How it showed.** A poller took `last_value` as its mark under `LOCK TABLE`, as pg_incremental does. Through another node than the writers',
it missed rows.

**Cause.** The stored position is the end of a node's block. That node gives back what it has not handed out, if nobody has written the row since.

**Fix.** A position is shown only once it cannot go back (`sequence/read.go`). The node that has the block shows the last value that it has
handed out. Any other writes the row as it is, which ends the giving back, with a third field that spares later readers that write. Older rows
lack that field, and are written once. A run that is discarded gives back nothing that may have been shown, and a statement that has read the
position draws from a new block.

`last_value` can still be ahead of the last value drawn, since the rest of the block is skipped. To ask the block's node would be exact, but
a read would then depend on a node that may be gone.

**Test.** `sql/lastvalue_test.go`.

**Cost.** The first read after a draw on another node locks the position for two trips, during which other draws wait, and leaves a gap of
at most the block's rest. A full disk does not refuse that write. Draws cost the same.
