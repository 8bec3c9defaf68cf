# V1, V2. The feed dropped the changes that their own commit overwrote

Status: fixed.

**How it showed.** Under a hot row's lock, over half of the acknowledged INSERTs never reached the feed if other
transactions deleted the rows (V1). A row that one transaction inserted and deleted, as an outbox does, was not sent,
and one that it deleted and inserted again was an update (V2). Nothing failed.

**Cause.** The feed read only stored versions, and a commit stores one for each key. A group is one commit.

**Fix.** A commit that overwrites a published row, or that is a group's, stores [trails](../trails.md), and the feed
sends it step by step. The same rule mended these:

- Several updates of a row were one, additions too, and a primary key that was changed and changed back was nothing.
- `WITH gone AS (DELETE ...) INSERT` of the same key, in one statement, was an update.
- Rows that were written before a `TRUNCATE`, or before a rewrite of their table, were lost or merged into it.
- What the triggers of a `TRUNCATE` wrote to a truncated table was merged into the truncation, and a BEFORE trigger's
  rows came after it. The statement is now three parts to a feed (`Pin.SplitEdit`).
- A group's inserts came in order of key, and not of commit.

**Test.** `server/node/trail_test.go`. All four tests fail if `Window.Traced` is left nil. The simulator checks
trails under faults. Once, 2,473 random transactions gave the same changes of each row as PostgreSQL 15 did.

**Cost.** A transfer that commits alone pays one number for each write, and no byte. One in a group pays a few bytes and
a second stored entry for each published row, and the hot row's earlier images. Making a slot of `test_decoding` waits
for the other nodes as a schema change does. The disk format is 14.

**What was left.** [Two cases](new-feed-sent-net-effects.md) were still sent as their net effect.

**Wrong guesses.** We took "is the table in a publication?" for the whole test. A slot of `test_decoding` has none.
