# TH4. A pipeline keeps an encoding that its COMMIT or ROLLBACK has ended

Status: fixed. Found by an independent test of the fixes of forks, keys and rows. [The fix of TB6](tb6-pipeline-keeps-the-old-encoding.md) misses it.

**How it shows.** A client in UTF-8 sends `BEGIN; SET LOCAL client_encoding = LATIN1`. Its next pipeline has a COMMIT and an INSERT of
`Müller` in UTF-8. `MÃ¼ller` is committed, in 3 runs of 3, as under 5e2a1ea6. A plain SET and a ROLLBACK do the same. Both are right in
PostgreSQL 15, and here with a Sync after the transaction's end.

**Cause.** `inOneEncoding` in `sql/encoding.go` does not cut a batch at a transaction's end. `checkEncoding` then refuses a SELECT
of no table, but not the INSERT. That is probably run again after the refusal, and `checkedRequest` then says that it has been checked.

**Test.** `TestAPipelineIsNotReadInAnEncodingThatItsCommitHasEnded` in `sql/pgwire` fails without the fix.

**Fix.** The check no longer remembers which message it saw last, so a second run fails with `0A000` as the first would.

**Cost.** Such a pipeline needs a Sync after the COMMIT.
