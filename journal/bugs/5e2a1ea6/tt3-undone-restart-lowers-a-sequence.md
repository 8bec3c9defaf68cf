# TT3. An undone RESTART IDENTITY leaves its sequence lower

Status: fixed. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too.

**Promise.** What is undone leaves no trace. A sequence's values are unique, and its `last_value` never falls.

**How it shows.**

1. A node with `--memory 256MiB` subscribes to `entries` and to `jobs (id bigserial PRIMARY KEY)`.
2. On the node, set that sequence to 50,000,000, insert a job, and delete it, as a queue does.
3. One transaction of the source runs `TRUNCATE jobs RESTART IDENTITY`, and inserts 30,000 entries of 20 KB.
4. Once the log says "applied in parts", disable the subscription, and wait for the undoing.

The job after 50,000,001 gets 16,777,218, and the log speaks of an unsafe recovery. That was so in two runs of two. Without RESTART IDENTITY the ids rise.

**Cause (read).** `restartSequencesOf` in `sql/subscription/parts.go` keeps no note of the old position. The undoing only marks the sequence as doubted,
so it leaps from the highest id that is still in the table.

**Fix.** The withheld sequence notes its old generation, whose position stays stored until the release. The undoing returns to that.

**Test.** `TestPartsThatAreGivenUpLeaveNothingInAFeedOrASequence`.
