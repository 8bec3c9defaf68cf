# One query could fill a node with compiled regular expressions

Status: fixed.

**How it showed.** A query that needs no privilege matched a text against 127 patterns such as `^\w{1,290}-7$`. A node with
`--memory 576MiB`, under `ulimit -d` of 768 MiB, ran out of memory. Other patterns did that to b3e511a5 too, and so did
150 sessions that each compiled one at the same time.

**Cause.** The node kept 128 compiled patterns, whatever their size, and no session's memory counts them. One could take
10 MB: for its text, in which each large class is spelled out, or for Go's one-pass program, in which each instruction
has its own list of the characters that may come next.

**Fix.** The cache is also bounded by an estimate of its bytes, to 32 MiB. Only small patterns get a one-pass program.
To compile a large pattern counts against the statement's memory. So does a search of more than a few milliseconds, since the
cache may drop its pattern meanwhile: it counts the pattern, the matcher's threads, and the sets of positions with which
it divides a match among the groups.

**Test.** `TestCompilingALargePatternIsCounted` and `TestALongSearchIsCountedEvenIfItsPatternIsCached` in `sql`, and
`TestTheCacheKeepsFewLargePatterns` and `TestAnAnchoredPatternKeepsLittleMemory` in `sql/builtin/pattern`.

**Cost.** Some patterns that begin with `^` run on a slower matcher. A query that goes round several patterns, each with
hundreds of large classes, compiles them again for every row. A large pattern, or a search of a large text, can get `53200`.
