# Four tests failed by chance

Status: fixed.

**How it showed.** Any change to the protocol gives the simulator other runs for the same seeds, and about one change in
seven would have failed CI. `TestLeasesGoHomeAtAPaceWhileClientsAreServed` failed in 4 of 220 seeds,
`TestGroupsOutliveTheirExecutor` in 3 of 270, and `TestALockQueueKeepsMovingWhenARegionIsLost` in 2 of 254.
`TestNotEveryFrameCostsAnAcknowledgement` failed in 4 of 231 runs on busy cores.

**Cause.** The tests were wrong. The first had so few clients that its premise, a node that counts as serving, sometimes
did not hold. The second judged one window of 2 s, which misses with no fault at all, as groups commit in lumps. The
limits of the third lay inside the spread of clients that idle at random. The fourth counted packets of a kernel that
undoes the setting after a stall.

**Fix.** The first has 30 clients for 10, with the same limits. The second wants the same rate in some window of 2 s
within the same 10 s, and now also on average from 8 to 14 s. The third keeps its workload and its bound of 10 s for
each row. Its other limits moved to clients that do not idle, and are tighter there: 205 commits for 140, and a wait of
13 s for 15. The fourth takes the best of six connections. It passed on some kernels even without the code that it
guards, so a new test reads the option from the socket.

**Test.** The replacements passed 600 seeds each (the first, 120 and seed 906), which include the seeds that failed.
A review found that only the old limits of the third had noticed a retry that loses its age, so
`TestARetryKeepsItsPlaceInALockQueue` now shows that directly.

`TestGroupsDoNotWaitForASlowMember` then failed in 2 of 400 seeds (28 and 127, at 0b8d010). In neither was the slow member
to blame: with a longer sleep, the stall ends at the same moment. Seed 28 was [a bug](new-group-spins-on-a-blind-write.md).
In seed 127 two of the background clients deadlock on both hot rows, and it takes 1.6 s of the test's two to part them:
one withdraws its request, which does not help, and the other then overtakes. The test is unchanged, and
[such pauses](new-hot-rows-pause.md) have a test of their own.

`TestD89ADeletionLeavesAnEntry` failed once in CI, and in 2 of 192 runs on crowded cores, when its `COPY (DELETE ...)` of the
audit log got `40001`. The node logs logins in the background, and never runs a COPY again by itself, so that answer is right.
The test now retries that one code, for the two statements that run only once, and demands the same entry. It then passed 640 such runs.

**Cost.** None.
