# KB15. A consumer that names no position is not told of lost commits

Status: open. An independent test of the known issues confirmed it.

**How it showed.** A lone node's folder was put back to an earlier copy. `pg_recvlogical` started again with no error, and
kept a row that the database had lost. Drop the slots when you put folders back.

**Cause** (read). The slot goes back with the folder, and such a consumer brings no position to compare with it. A lone node
cannot tell a reboot from an old copy. A slot could wait for an operator after each cold start, at a price in availability.

**Test.** `TestAConsumerThatNamesNoPositionIsToldOfLostCommits` in `server/node` is expected to fail.
