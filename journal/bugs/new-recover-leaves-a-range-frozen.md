# After `recover`, a range that was frozen for a merge never served again

Status: fixed.

**How it showed.** In seed 205000879 of `TestAnOverrideKeepsEveryOldRowThatASurvivorHas`, one range had no leaseholder
after `recover`, and a second `recover` would not have helped.

**Cause.** A frozen range thaws when the range on its left names it as its neighbour at a later generation. The left's
only survivor was from before the frozen range was born, and named one that had since ended.

**Fix.** A frozen range that carries on from one replica no longer gives its rows to a merge. It can therefore thaw beside
any later range that ends where it starts.

**Test.** `TestAFrozenRangeThawsAfterAnOverrideBesideAnOlderLeft` in `kv/replica`. The seed passes.

**Cost.** None.
