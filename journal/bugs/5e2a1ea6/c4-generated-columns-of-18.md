# C4. The first copy from PostgreSQL 18 left a published generated column NULL

**Found by** an independent test of the connectors.

**How it showed.** With `publish_generated_columns = stored`, rows from the stream had the value, and copied rows had none.

**Cause.** The query for a table's columns left out all generated ones, which no earlier version sends.

**Fix.** From version 18 on, the publication's own list decides. That covers a column list too.

**Test.** `TestTheCopyTakesAGeneratedColumnIfTheStreamHasIt`, which imitates two answers of version 18, and was seen to fail without the fix. The fix was also run against a real 18.

**Cost.** None.

## Other differences of later versions

- PostgreSQL 18 only warns while a publication is missing, and leaves its changes out. We dropped one, inserted a row, and made it again: 5e2a1ea6 caught up without the row.
  The subscription now stops with `42704`, as it does with version 15. See `TestAStreamEndsIfThePublisherSkipsAPublication`, which was seen to fail without that.
- The copy's transactions now turn off the `transaction_timeout` of version 17. No test shows that.
