# FA2. Drivers confirmed transactions that their application had not stored

**Status:** fixed. Release 0.1.0 has it.

**Who found it.** An independent test of the connectors.

**How it showed.** A consumer on psycopg2 or pgjdbc read 2,000 transfers, confirmed none, and died. After its restart the slot gave as few as 477 of them, with no error.

**Cause.** Both drivers confirm a keepalive's position by themselves if their application has confirmed the LSN of the last message. The feed sends a keepalive after each 16 KiB, whatever came last.
The description of a table has the LSN zero, and a large transaction's changes may have LSNs below earlier commits. So the drivers took the application to have caught up. PostgreSQL sends no keepalive at such a place.

**Fix.** A keepalive names a new position only if the last message had the highest LSN so far. Otherwise it names the one from which the stream began. It is still sent, since PostgreSQL's subscriber answers nothing else within a transaction.

**Test.** `TestAKeepaliveHasNoDriverConfirmWhatItsApplicationHasNotStored` fails without the fix.

**Cost.** None.
