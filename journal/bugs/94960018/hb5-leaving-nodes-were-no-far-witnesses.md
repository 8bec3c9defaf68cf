# HB5. Leaving nodes were no far witnesses

Status: fixed before any release had it. An independent test of the fixes found it.

**How it showed.** During `region remove` of the second region, a node that restarted served nothing until the removal had ended.

**Cause.** A leaving node does not count as live, so that it gets no seat. So nobody asked it, while its loans kept the other region from going on alone.

**Fix** (`abroadOf` in `clock/abroad.go`). Any member that answers is asked.

**Cost.** None.

**Test.** `TestALeavingRegionStillHasFarWitnesses` in `sim`.
