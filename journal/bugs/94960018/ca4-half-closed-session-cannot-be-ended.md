# CA4: a half-closed session could not be ended

**Who found it.** An independent test of clients and connectors.

**How it showed.** A client asked for a large answer, read none of it, and shut the sending half of its socket. `pg_terminate_backend` returned true, but a minute later the session still had its row locks and the catalog's lock.

**Cause.** The hang-up cancelled the connection's context, which ends no write. `conn.interrupt` set the write's deadline only if the context was not yet cancelled, so that repeated calls would not extend it.

**Fix.** `interrupt` has a flag of its own for its first call. A drain, `DROP DATABASE ... WITH (FORCE)`, the reclaiming of memory and the recall of the catalog's lock all go through it.

**Cost.** None.

**Tests.** `TestAHalfClosedClientThatReadsNothingCanBeTerminated`.
