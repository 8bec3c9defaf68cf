# OA5. The switch of rules closes the past of every table

**Status:** open.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After an upgrade with new rules was finalized, `regionfast.as_of` and an exported snapshot from before gave `72000`, even for a table with no expression.

**Cause.** By reading, `WithLatestRules` writes every table's definition again, which a read of the past cannot tell from an `ALTER TABLE`.

**Test.** `TestThePastOfATableWithNoExpressionStaysOpenAfterTheSwitch` in `sql/session` is expected to fail.
