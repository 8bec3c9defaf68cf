# SL11. A cursor WITH HOLD used up an idempotency key by itself

Status: fixed. [An independent test of forks, keys and rows](attack-on-forks-keys-and-rows.md) saw it. [The fix of KB13](kb13-a-key-paid-twice-or-never.md) missed it.

**How it showed.** With no BEGIN, a cursor `WITH HOLD` whose query only sets a key committed that key. A payment under it was then told that it had been made.

**Cause.** Such a cursor runs its query in the commit, after the rule against a lone key had been applied.

**Fix.** The rule is applied again if a held cursor has set the key, so the statement fails with `25P01`.

**Test.** `TestAHeldCursorCannotUseUpAKeyByItself` in `sql` fails without the fix.

**Cost.** One comparison in each commit.
