# O5. While a publication was missing, the feed skipped its changes and confirmed them

Status: fixed.

**How it showed.** After `ALTER PUBLICATION ... RENAME`, or between a `DROP` and a `CREATE`, a running stream sent no
rows and no error, and its slot moved on.

**Cause.** A missing publication was taken for an empty one. Only the start of a stream checked.

**Fix.** As in PostgreSQL 15, the stream ends with `42704` at the first change of any table while a publication is
missing, and the slot stays before that change. Unlike there, a stream that starts once the name exists again gets
through that time: by the publication as it was under its former name, or else as it is now.

**Test.** `TestARunningFeedFailsWhenItsPublicationGoes` and `TestNoChangeIsSkippedWhileAPublicationIsMissing` in
`server/node`.

**Cost.** None.
