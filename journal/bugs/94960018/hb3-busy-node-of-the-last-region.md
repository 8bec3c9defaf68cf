# HB3. A busy node of the last region refused its clients for ever

Status: fixed. An independent test of the fixes found it. 94960018 has it too.

**How it showed.** One of two regions of three machines was lost. A surviving node with 100 clients answered only `57P03`, for as long as they asked.

**Cause.** It took itself for cut off, as most of its peers were silent, and each refusal renewed that.

**Fix** (`seemsCutOff` in `server/core/load.go`). A node that hears three seats in its own region is not cut off.

**Cost.** Its clients wait for a timeout at ranges whose majority is in the lost region.

**Test.** `TestABusyNodeOfTheLastRegionGoesOnAlone` in `sim`.
