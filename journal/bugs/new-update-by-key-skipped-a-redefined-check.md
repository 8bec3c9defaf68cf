# An UPDATE by key skipped a CHECK that the catalog had changed, and a CASE's errors

Status: fixed. These are relatives of [W4](w4-update-by-key-skipped-a-check.md) and [W9](w9-long-case-took-cubic-time.md).

**How it showed.** Beside PostgreSQL 15. Under `CHECK (hue::text = 'red')` an addition to another column went through after the label had been
renamed. So did one under `CHECK (size::modest > 0)` after the domain had got a constraint that the row fails. And
`SET n = CASE WHEN 1 / id = 1 THEN n ELSE n END + 1` added one to the row whose id is 0.

**Cause.** Both casts count as immutable, and neither schema change looks at a CHECK that merely casts. A CASE that added nothing was
dropped together with its conditions.

**Fix.** Such checks are doubted, as those that call a routine are (`mayBeRedefined` in `plan/commute.go`). A CASE always keeps its branches.

**Test.** The end of `checks_that_stop_holding.sql`, and `TestAnUpdateThatCommutesTriesTheConditionsOfACaseThatAddsNothing` in `sql`.

**Cost.** Under such a CHECK an update commutes only once its node has seen the row.

[A later attack](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
