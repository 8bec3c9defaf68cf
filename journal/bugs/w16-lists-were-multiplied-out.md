# W16. Two long lists on the columns of one key gave `54000`

Status: fixed.

**How it showed.** `account IN (...) AND id IN (...)`, with 1,100 values in each, named more keys than a scan may.

**Cause.** The scan looks up every combination.

**Fix.** With over a million combinations, it reads the entries under the first list, and names only the combinations that are
there (`exec/product.go`). That is decided in each run, where the spans are made, so it serves UPDATE, DELETE and FOR UPDATE too.
Having the planner use only one list was rejected: it does not know their lengths, and two accounts with two ids would then read
both accounts whole.

**Test.** `TestLongListsOnTwoColumnsOfAKeyAreNotMultipliedOut` in `sql`.

**Cost.** Such a statement reads its matching entries twice. It still gets `54000` if over a million combinations really exist.
