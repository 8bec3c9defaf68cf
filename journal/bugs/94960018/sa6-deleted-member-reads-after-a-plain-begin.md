# SA6, K37: a deleted member went on reading after a plain BEGIN

**Who found it.** An independent test of privileges, policies and logs. The manual admitted it.

**How it showed.** A policy looked its reader up in a table of members. Three seconds after the member was deleted, its open transaction still read new documents. PostgreSQL shows none.

**Cause.** Look-ups were checked only if the client had named READ COMMITTED.

**Fix.** They are checked for policies and views unless the client has named REPEATABLE READ or SERIALIZABLE. [The decision](../../look-ups-at-the-default-level.md) has the rule.

**Cost.** In an interactive transaction, each guarded statement after the first may take a trip or two, and may get `40001`. A whole transaction pays nothing.

**Tests.** `TestADeletedMemberSeesNoMoreRows`, `TestADeletedMemberReadsThroughNoView` and `TestAfterAPlainBeginAReportKeepsItsSnapshot`.

**What is open.** A guarded row that is itself given to another owner is still seen as it was at the snapshot.
`TestAfterAPlainBeginARowThatWasGivenAwayIsHidden` in `sql/session` is expected to fail.
