# LA4, K59. One account's backlog takes a whole pool

**Status:** open.

**Who found it.** An independent test of the system at its limits.

**How it showed.** A merchant was offered twice its peak for 12 s. Other accounts' transfers waited up to 16 s for a connection of the shared pool, and 0.4 s on a pool of their own.

**Cause.** `kv/admission` holds each refusal for 0.7 s, so that retries stay cheap, and the connection is taken meanwhile. With prompt refusals the others waited under a second, but the refusals used nearly all of the gateways' CPU. [The design](../../busy-accounts.md) has the planned fix.

**Test.** `TestARefusalForABusyRowFreesItsConnectionSoon` is expected to fail.
