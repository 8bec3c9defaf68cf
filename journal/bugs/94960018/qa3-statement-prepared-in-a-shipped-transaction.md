# QA3. A statement that is prepared in a shipped transaction has the wrong zone

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** A pipeline set its zone with `SET LOCAL`, prepared a statement with a literal time, and changed a hot row. All later runs of that statement stored
times that were nine hours off.

**Cause.** The gateway keeps a statement that it has prepared itself, before any step has run.

**Fix.** The executor prepares it in that way too, and sends the transaction back if the real Parse fixes other types or another meaning of its literals. To decide at
the gateway would need no such work, but any function or trigger can change a setting. To return the statement in the receipt would need a new message.

**Cost.** Such a transaction runs with locks, once for each statement of a connection. An executor of an older release does not make the check.

**Test.** `TestSessionsAreToldWhatPostgreSQLTellsThem` in `server/node`.
