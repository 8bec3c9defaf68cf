# A parallel restore overloaded its node, and lost an index

Status: fixed.

**How it showed.** With a faster pace, one `pg_restore -j8` in three got `53000` for a CREATE INDEX. Some small updates beside it did too.

**Cause.** Each job had a pacer, so the slowest rate was eight times what was meant. And `pg_restore` sends no statement again.

**Fix.** A node's loads share one pacer. A schema change that is turned away runs again, and so do the first steps of a load.
The first statement of a transaction block can still be turned away.

**Test.** `TestASchemaChangeOutlastsABriefOverload`.
