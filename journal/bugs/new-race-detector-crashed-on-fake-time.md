# The race detector crashed in a test on fake time

Status: fixed. It was a fault of the tests, and no node had it.

**How it showed.** `.ci/run` passed on one machine and failed on another, at the same commit, with a segmentation fault in
`kv/route`. Of about 100 runs of that package under the race detector, 28 at a time, three failed. The one that we read had the
same program counter, in `TestCallsThatReuseMemoryHearOnlyTheirOwnReplies`.

**Cause.** Go 1.26 gives all the timers of a `synctest` bubble one context in the race detector (`timer.unlockAndRun`). A timer
that is already due runs on whichever thread receives from it, so two threads can use that context at once.
Go's [issue 78156](https://github.com/golang/go/issues/78156) reports a failure like it.

**Fix.** Under the race detector `check/faketime` keeps the process on one processor while a bubble lasts. Every such test goes through
it, which a lint checks. Their loads and assertions are the same, and without the detector they still use all processors.

**Test.** `TestManyTimersAreDueAtOnce`, which crashed in three runs of three without the fix.

**Cost.** Those tests see fewer interleavings under the detector.

**A wrong guess.** We took one clean run of `.ci/run` to show that it passes. A new test is now run many times before it is merged.
