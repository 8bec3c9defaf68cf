# Any role could fill a node's memory with cached plans

Status: fixed.

**How it showed.** 1,000 small statements, each under a search path of 14 KB, left 148 MiB on the heap. So did 150 calls
of a polymorphic routine (196 MiB), and calls of four routines under 60 search paths (99 MiB). No session held any of
it, so the last line of defence could not help.

**Cause.** A cached plan keeps its search path, which was not counted. Routines' bodies and plans had no bound at all
but 64 plans for each query.

**Fix.** The path is counted. `routine.Cache` drops all bodies and plans when they pass 1/32 of `--memory`, or 32 MiB.

**Test.** `TestWhatANodeKeepsOfPlansIsBounded` in `sql`.

**Cost.** Routines are parsed and planned again after that.
