# BL4. A large load checked its table's old rows again

Status: fixed. Found by an independent test of bulk work.

**How it showed.** With `CHECK (expires > now())` and one expired row, every large COPY and `INSERT ... SELECT` of good rows failed with `23514`.

**Cause.** A load moves the old rows with the plan of a rewrite, which made every check again.

**Fix, test and cost.** They are those of [G12](g12-moved-rows-run-code-as-the-caller.md), which had the same cause. A rewrite now makes only the checks whose columns it changes.
That covers primary keys, `place_with` and large indexes too.
