# W18. A flat list of 2,000 ORs was refused as too deep

Status: fixed.

**How it showed.** `WHERE (a = 1 AND b = 1) OR ...`, as an ORM writes it for keys of two columns, gave `54001`.

**Cause.** The gauge that guards the parser's stack counted each AND and OR as a level. The parser makes one list of a run of either.

**Fix.** They end an item, as a comma does. Two chains do run through them, and are still counted: the AND of a BETWEEN, and JOINs.

**Test.** `TestLongFlatTextIsAccepted` and `TestChainsThroughAndOrAreDeep` in `sql/parse`.

**Cost.** None.
