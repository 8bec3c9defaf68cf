# TH3. An addition's RETURNING is printed in an encoding that is set after it

Status: fixed. Found by an independent test of the fixes of forks, keys and rows. [The fix of TB5](tb5-unprintable-returning-commits.md) misses it.

**How it shows.** A client in UTF-8 sends this as one query, for a row that holds `Łukasz`. It commits, and the client gets `40003`.
So it does under 5e2a1ea6. It succeeds in PostgreSQL 15, and here if the SET is sent by itself.

```sql
UPDATE accounts SET balance = balance - 10 WHERE id = 1 RETURNING *; SET client_encoding = LATIN1
```

**Cause.** It is inferred from the error. The gap is left under UTF-8, and filled after the commit, under the later encoding.

**Test.** `TestAnAdditionsRowIsPrintedInTheEncodingOfItsStatement` in `server/node` fails without the fix.

**Fix.** A gap is filled in UTF-8, in which it was left.

**Cost.** None.
