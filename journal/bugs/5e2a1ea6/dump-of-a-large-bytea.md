# The dump of a large `bytea` could not be loaded

Status: fixed. It was found by trying a lead that [the fix of OL13](ol13-copy-refuses-a-large-bytea.md) had left.

**How it showed.** `pg_dump` wrote a row with a `bytea` of 34 MB. `psql` then got `54000` for it, and `pg_restore` lost its connection.

**Cause.** The text of a `bytea` is twice as long as its value. A client's row of COPY data could have 64 MiB, and so could the one message in which `pg_restore` sends it.

**Fix.** Both may have 128 MiB, as a subscription's row already could. A value that exceeds 64 MiB once it is parsed is still refused.

**Test.** `TestCopyTakesTheRowOfALargeByteaInOneMessage` in `sql/pgwire` fails under either old limit. On a real node, values of 34 MB and 66 MB came back whole through both programs.

**Cost.** A client can make a node hold twice as much for one row. A row whose text exceeds 128 MiB, as with two such values, still needs the binary format.
