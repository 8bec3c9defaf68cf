# KB25. The feed reorders a transaction's statements

Status: open. An independent test of the known issues confirmed it.

**How it showed.** A transaction inserted a parent, and then a child with a lower key in the same table. The feed sent the
child first, and PostgreSQL the parent. The feed also joins transactions of one group or microsecond, and repeats
transaction ids every 73 minutes.

**Cause** (read). Most transactions keep no record of their statements' order, so their changes go by key.
[The manual](../../../docs/change-feed.md) has the rules.

**Test.** `TestTheFeedSendsAParentBeforeItsChild` in `server/node` is expected to fail.
It shows only the order.
