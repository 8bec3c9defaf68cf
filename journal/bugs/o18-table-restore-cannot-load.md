# O18. `restore --table` could not bring back some tables

Status: fixed.

**How it showed.** A `bpchar` column with no length became `character(1)`, and a row whose text was over 64 MiB was
refused by `COPY`.

**Cause.** The type was spelled as `character`, and every row was sent as one line of text.

**Fix.** `bpchar` and `"bit"` with no length keep those names. A very large row is sent a value at a time, in binary,
through a temporary table. `COPY` also names its columns, so that their order in a partition does not matter.

**Test.** `TestAnyTableComesBackAsItWas` in `server/node`.

**Cost.** None.
