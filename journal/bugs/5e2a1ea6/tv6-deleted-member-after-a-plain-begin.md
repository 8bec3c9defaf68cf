# TV6. A deleted member still passes a policy after a plain BEGIN, or a chain

Status: fixed. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
The fixes of [KB27](kb27-deleted-member-still-reads.md) and [SL1](sl1-read-committed-is-forgotten.md) leave it, and 5e2a1ea6 has it too.

**Promise.** Under READ COMMITTED, a policy looks its rows up as they are at each statement. That is PostgreSQL's default level, and the manual's sentence does not say that a client must name it.

**Steps.** A role reads a table whose policy looks it up in a table of members. Its row there is deleted, and it reads again. It still gets the rows in these two forms, and none in PostgreSQL.

- It has sent a plain BEGIN, and nobody has set a level.
- Its default was READ COMMITTED. It has sent BEGIN, made SERIALIZABLE the default, and sent `COMMIT AND CHAIN`.

**Cause** (read). `asksForReadCommitted` is false if no level was ever set, which may be meant. A chain carries over only a level that its transaction has named.

**Fix.** A chain, in a routine too, hands on the level that was in force. A plain BEGIN is unchanged: its level is SERIALIZABLE, as SHOW says, and at that level PostgreSQL
shows the same rows. KB27's page says why such a transaction is not failed. The manual now says that the level must be named.

**Cost.** Two comparisons in a COMMIT.

**Test.** `TestAChainKeepsReadCommitted` in `sql` fails without the fix.
