# W17, W19, W20. Dumps and files as people save them were refused, and an error named no line

Status: fixed.

**How it showed.**

- `pg_restore --clean` gave `42P16` at `ALTER TABLE ONLY entries DROP CONSTRAINT entries_pkey`, for every partitioned table (W17).
- A bad value among a million lines gave `invalid input syntax`, with no line or column (W19).
- A CSV file that a spreadsheet had saved on Windows could not be loaded under any option (W20).

**Cause.** `ONLY` was refused for every `DROP CONSTRAINT`, where PostgreSQL refuses it only for a CHECK. Errors had no context field.
Only UTF-8 was known.

**Fix.** A key or a foreign key is dropped with its partitions' copies. An error of COPY has PostgreSQL's `CONTEXT`. That includes those which
the executor raises, so each question about a duplicate remembers its row of the input. `sql/charset` converts the 27 encodings that have one
byte for a character, for `COPY (ENCODING ...)` in both directions and for `client_encoding`.

**Found beside it.** Excel's "CSV UTF-8" begins with a byte order mark, which became part of the first value. PostgreSQL does the same, but
nobody wants it, so CSV now skips the mark. So that no value is lost, `COPY TO` quotes one that begins with that character. A file in UTF-16, or in an
encoding that was not named, gets a hint, and so do another delimiter and an empty line. Of 69 ways of saving one file, 32 gave the same rows, and
30 were refused at a named line. The other seven differed in their content, or in spaces, which CSV keeps.

**Tests.** `encodings.sql` and `partition_drop_constraint_only.sql` in `sql/sqltest`, with PostgreSQL's answers, and `copy_test.go` there.

**Cost.** None under UTF-8. The transactions of a client with another encoding are not shipped.

**Left.** Encodings with several bytes for a character, such as SJIS. Under another `client_encoding`: binary arrays and records with text beyond ASCII
are refused, the change feed stays in UTF-8, and statements in the same pipelined batch as the `SET` are still read in the old encoding. The context of a
failed constraint has the number of the line, but not its text.
