# CA1. The feed sends a statement's additions first

**Status:** open.

**Who found it.** An independent test of clients and connectors.

**How it showed.** One statement inserted an entry and added it to a balance. The feed sent the balance before the entry. An upsert that adds sent all its updates before its insertions. The consumer's copy ended up right.

**Cause.** By reading, an addition reaches the transaction at once (`sql/exec/commute.go`), while other writes are staged until the statement's end. The feed keeps that order.

**Test.** `TestTheFeedSendsAnAdditionAfterTheEntryThatItComesFrom` in `server/node` is expected to fail.
