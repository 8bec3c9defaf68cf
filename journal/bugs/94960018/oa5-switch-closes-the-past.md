# OA5. The switch of rules closes the past of every table

**Status:** fixed for tables that store no result of an expression.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After an upgrade with new rules was finalized, `regionfast.as_of` and an exported snapshot from before gave `72000`, even for a table with no expression.

**Cause.** `WithLatestRules` writes every table's definition again, which a read of the past cannot tell from an `ALTER TABLE`.

**Fix.** The switch leaves a table as it is stored if no version could make a difference to it (`restsOnRules`). It may have CHECKs of the plain forms, such as `balance >= 0`.
A table with an index on an expression, a partial index, a generated column, a domain or another CHECK is still stored again, since a later release could not otherwise tell that its results are current.

**Cost.** None.

**Tests.** `TestThePastOfATableWithNoExpressionStaysOpenAfterTheSwitch` in `sql/session`. `TestAPreparedStatementOnAPlainTableFollowsTheSwitch` shows that plans on such a table still take the new rules.
