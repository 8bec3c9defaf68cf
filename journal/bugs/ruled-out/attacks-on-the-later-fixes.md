# Attacks on the later fixes

Someone who had written none of these fixes ran scratch drivers on real nodes, with PostgreSQL 15 as the oracle.

## V17: the lock of a declined upsert

- 600 random cases in five regions had an upsert after reads, additions, shared locks and savepoints, or behind a rival's
  write. It was sent alone, in one text, in a pipeline, in a WITH query or in a function. Another session then tried three
  locks or writes. No declined upsert left its row free, and 585 cases gave PostgreSQL's every answer.
- In six of the others the upsert was not declined, so an update commuted with it. In nine a rival that had deleted the row
  got `40001` at its commit. Six of those had a secondary index as the arbiter, which suggests a deadlock between the
  entry and the row. That was not traced.
- 2,643 conditional postings, two thirds of them declined, each drew a serial id, mostly on three hot rows. A poller missed
  none, and on those rows the order of ids explained every decline.

## Y5: a store that ignores conditions

Eight commands began an encrypted place at once, three times on each of six mocks. On an honest store all 24 wrote readable
files, also with lost replies. All were refused where the store ignored the condition, with or without lost replies,
answered it with 501, or denied the probe. A store that ignores it only in uploads of several parts was not tried.

## The fixes that came of earlier attacks

- **Found:** `SET CONSTRAINTS` beside the `SET LOCAL` of an idempotency key still used the key up. It now counts as a SET.
  A key that a function or a DO block sets is rightly used.
- 150 random functions, with settings of their own, SET, SET LOCAL, RESET, calls and exception blocks, agreed with PostgreSQL.
- Prepared upserts on partial indexes, under three zones and two date styles, never took a wrong arbiter. Some got `42P10`
  after a change of setting, where PostgreSQL keeps the literal as it was first read. A reversed comparison gets `0A000`.
- CHECKs that reach a changed domain through a composite, another domain or COALESCE fired as in PostgreSQL.
- Only read: the triggers of a TRUNCATE, wide additions, overlapping segments, the three later fixes of Y10, the gossip of
  followers that are behind, and the timeout of a Bind.

## The feed, turns and stopped clocks

- PostgreSQL subscribed through 150 random transactions with rewrites, changed keys, cascades, TRUNCATE and savepoints, large
  commits side by side, and two kills. Its tables ended the same, and it saw all 224 inserts into one of them, also of rows
  that their own commit deleted. Distinct LSNs, missing publications and lost histories were only read.
- Two clones each started two backups at once in ten places: new ones, used ones, and ones whose turns were deleted, empty
  or junk. Each place took exactly one clone's, and verified. A plain cluster that was restored from an encrypted one takes
  plain backups.
- The two later fixes of the clock, and that of a restarted leader's followers, were read. 120 new seeds with migrations passed.

## Tests that changed, read a second time

- The router's tests, and the store's tests of a full disk and of background work, are as strict as at 85308f66. That of the
  reader's iterator asks for the same rows, and fewer new iterators.
- Raft's differential test now lets a follower apply a few plain entries late, as designed. It catches all 16 planted bugs.
- **`TestABackwardScanAfterALoadTakesLinearTime` was less strict.** It counted only Pebble's comparisons, and the load
  had come to be in an arena. It now [counts the arena's too](../../row-blocks-and-upkeep.md#a-test-that-had-lost-its-strictness).
