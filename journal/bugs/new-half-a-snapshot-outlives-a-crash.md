# Rows of half a snapshot outlived a crash, and joined a later replica

Status: fixed.

**How it showed.** In simulator seed 160001301 with `-episode disaster`, `recover` started some keys again empty. One
replica of the new range had rows all the same, until the consistency check rebuilt it. It could have given wrong
answers meanwhile.

**Cause.** A node that is killed while it takes a snapshot keeps the rows so far, under keys that no replica holds. A
later snapshot or merge keeps whatever recent rows it finds, since they were committed. That is wrong if the range has
lost them in an unsafe recovery, or has discarded them with their table.

**Fix.** A range clears the keys that it gains, before it writes to them. Where there is nothing, that writes nothing.

**Test.** `TestRowsThatNoRangeHeldDoNotJoinTheNextOne` in `kv/replica`. The seed passes.

**Cost.** One seek for each new replica and each merge.
