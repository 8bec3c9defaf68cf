# W4. An UPDATE by key skipped a CHECK that reads the time or a setting

Status: fixed.

**How it showed.** Under `CHECK (expires > now())`, `UPDATE card SET balance = balance - 10 WHERE id = 1` debited an expired card. So did
an upsert. PostgreSQL tries every CHECK of the table on each new row, and so did an UPDATE that scans.

**Cause.** An update that commutes took it that the stored row passes each valid CHECK, and tested only those that the change moves towards.

**Fix.** It assumes that only of conditions that are immutable (`doubted` in `plan/commute.go`). The others are treated as `NOT VALID` ones
were: tested by the change, or evaluated on pinned columns. A call of a user's function counts as not immutable whatever it declares, since
`CREATE OR REPLACE` may have changed it. A CHECK that has an effect, or reads `clock_timestamp()`, keeps the update from commuting.

**Found beside it.** The plain path tried the constraints of every column's domain, where PostgreSQL tries only those of the values that are
assigned. The fast path had hidden that, and would now have refused such rows too. Both now follow `Target.Rechecks`. Under a BEFORE UPDATE
trigger all are still tried, since it may have changed any column.

Policies and `WITH CHECK OPTION` already kept an update from commuting. Generated columns and indexes do so if they depend on what it sets.

**Test.** `checks_that_stop_holding.sql` in `sql/sqltest`, with PostgreSQL's answers.

**Cost.** None under immutable CHECKs. Under one like `CHECK (created_at <= now())`, an update commutes only once its node has seen the row.
