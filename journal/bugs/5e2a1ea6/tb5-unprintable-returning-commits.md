# TB5. An addition whose RETURNING cannot be encoded commits, and says `40003`

Status: fixed. Found by an independent test of clients, on one node and with no fault.

**How it showed.** `accounts (id int PRIMARY KEY, balance bigint, holder text)` has the row `(1, 100, 'Łukasz')`. A client whose
`client_encoding` is LATIN1 sends this three times:

```sql
UPDATE accounts SET balance = balance - 10 WHERE id = 1 RETURNING *;
```

Each gets `40003`, and the balance falls to 70. That came in 3 runs of 3. PostgreSQL 15 gives `22P05`, and commits nothing.

**Cause.** It was read in the code. The addition commutes, so `fillGaps` in `sql/returning.go` encodes its row after the commit.
It can then only call the outcome unknown.

**Fix.** A gap is left only for a client in UTF-8.

**Cost.** For other clients, an addition that returns its row reads that first.

**Test.** `TestAnAdditionWhoseRowCannotBeEncodedIsRolledBack` in `server/node` fails without the fix.
