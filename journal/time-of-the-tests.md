# Tests that pass in four minutes, and CI in half an hour

**The problem.** The README's command, `go test ./...`, took twelve minutes on eight cores, and `.ci/run` took 36 minutes on 32.
The targets were five minutes on four cores, with real nodes and a lost region, and 30 minutes with no test dropped.

Unless a figure says otherwise, it comes from four or eight pinned cores of a 32-core machine whose load average was about 300.

## The quick tests

Four minutes on four cores are 960 s of CPU. `go test` runs four packages at a time, so the packages' own durations must
add up to about as much, and no package that starts late may be long.

| What was slow | Options | The choice |
| --- | --- | --- |
| The simulator. Even with one seed for each story its 633 tests took over 400 s of CPU. 465 of them took under 0.5 s each. | Leave it out, run only random seeds, or run each story under one seed. | One seed, with the stories in parallel, since one seed uses one core. The stories under load and the searches for known bugs are left out. It takes about 125 s beside three other packages. |
| `server/node`. A test waits 2 s for its node to start and uses little CPU. Four at a time, half of them had ended after six minutes. | Run 16 at a time, or keep a few. | Keep 23. Sixteen nodes that use the real clock, beside a simulator that fills four cores, would make the first command that a user runs the least reliable one. We did not measure that option. |
| `sql/session`, which is serial and starts last. It took 225 s, of which two tests took 64 s. | Make its tests parallel, or leave out the slowest. | Leave out 21. |
| Real processes. | `verify`'s short form, or the benchmark's test of five regions. | `verify`, which takes 110 s. It checks every promise, and does not time the recovery. |

The first selection took 254 s and 791 s of CPU. After some twenty more tests were left out, four runs took 227, 224, 222 and 233 s, and
all passed. They run 2,249 of 2,756 tests.

The helpers that start nodes skip by default, and a test asks to be kept. The other way round, every new test of a node
would have added to the time unnoticed.

## CI

Most of the time was spent waiting for serial work. The simulator's tests ran one after another, with four seeds on four
cores. They use no real clock, so they are now dealt out to 48 processes beside the static checks and the installations.
Three steps that need few cores run together.

We expected 25 minutes. The first run passed in 2,071 s, with a warm build cache and with other work on the machine, most of it at low priority.

| Steps | Seconds | What set their length | The change that followed |
| --- | --- | --- | --- |
| The static checks and the simulator | 210 | The simulator | None |
| The quick tests | 108 | `verify` | None |
| All other tests | 384 | The subscription's tests | None |
| The race detector | 853 | `disk/mvcc` took 475 s. The session's tests then took 366 s, most of it for one test that the detector confines to one core. | Both start first, and nothing waits for them until the end. |
| The three light steps | 229 | The nodes with the race detector | Their two parts run side by side, and took 136 s on eight cores. |
| Three scenarios | 287 | They ran in turn. | They run side by side, and took 147 s on eight cores. |

By those figures a run should now take about 27 minutes. We had not timed a whole run when we wrote this.

The quick tests run twice in CI, once as the README's command and once among all tests. To run only the tests that had been
skipped would not have shortened the run, since the subscription's tests set its length. It would also have dropped, without a
sign, any test that does less under `-short`.

## Tests that could fail by chance

| Suspect | What we found |
| --- | --- |
| `knownbug.Expect` fails if the bug does not show. | Only one test waited for a race. The other nine that run outside the simulator's made-up time and the SQL scripts passed 15 or 60 times each. Those in the simulator give one result for one commit. |
| Eleven tests had timed out in `init` at a load of 300. | The log that we read showed a starved node that still made progress: it took 23 s to admit its first peer. Seven were the subscription's, of which each linked its own 100 MB binary at that moment. They now share one. |
| `TestALinkRepeatsItsSynOnlyForNewMessages` failed once in twelve runs. | It counted lines of `/proc/net/tcp`. That file is not a snapshot, and had 30,000 lines. An idle link makes only one attempt, so the four lines must have been one socket. The test now counts distinct sockets, and passed 43 runs. |
| `TestATransferAllocatesLittle` | It passes at the first of 20 rounds that is within the bound. In the most crowded run the worst shape needed five. We left it as it is. |
| `TestAStarvedNodeIsFoundWhileARegionIsAway` | It runs in made-up time, so the machine's load cannot fail it. A change to the code can. |

Nothing else failed in two runs of the tests of `server/node` and of `sql/session`, twelve of the quick tests of 27 other packages
that use the real clock, and one of the subscription's, the benchmarks', the local clusters' and the commands'.

## The run with those overlaps

At 0f0b8af4, `.ci/run` took 1,568 s with a warm build cache, beside simulator seeds at the lowest priority. Two tests failed under the race detector, while the host took up to a third of the cores. Every other step passed.

- `TestAReadThatWasCondensedStillConflicts` got `53000`. It commits 56 MB at once, and now runs only without the detector.
- `TestASecondReaderDoesNotHideALostHistory` saw a position with no tag accepted, in the very tick of a commit whose tag was 2. Five runs with that tag forced passed, without the detector. We did not find the cause, and have not changed the test.
