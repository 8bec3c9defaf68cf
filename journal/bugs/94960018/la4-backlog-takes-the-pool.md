# LA4, K59. One account's backlog takes a whole pool

**Status:** partly fixed. The last paragraph says what is left.

**Who found it.** An independent test of the system at its limits.

**How it showed.** A merchant was offered twice its peak for 12 s. Other accounts' transfers waited up to 16 s for a connection of the shared pool, and 0.4 s on a pool of their own.

**Cause.** `kv/admission` held each refusal for 0.7 s, so that retries stayed cheap, and the connection was taken meanwhile. And the late commits of one range cut the calls to its whole node, where the merchant's retries were always the oldest.

**Fix.** A range or a row that is short has an account of its own, and a queue that does not move refuses all but its oldest 32 at once. [Busy ranges](../../busy-ranges.md) has the measurements.

**Cost.** A backlog's refusals take up to a fifth of a gateway's CPU, and clients see several times as many of them.

**Test.** `TestABusyAccountHoldsUpNoOtherPaymentAndKeepsItsRate` in `sim`, and `quick_test.go` and `ranges_test.go` in `kv/admission`.

**Still open on real nodes.** At 16282f6c, on a calm host, other accounts' transfers waited up to 8.7 s, where 4 s is wanted. Each of the merchant's tries still held a connection for 0.43 s, though the gateways were a third busy. The simulator's story does not show that.
