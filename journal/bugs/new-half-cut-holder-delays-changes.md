# A schema change could wait 14 s for a node that was left with one link

Status: fixed.

**How it showed.** In 2 of some 500 runs of the simulator in which one node lost some of its links, a change of the
schema took 14 s, and not [about five](a7-schema-changes-wait.md).

**Cause.** The node took its first mark off just before it lost its time, and still seemed to run, by a detour. The
changer probed it for 4 s before it marked it again, and for 4 s more before it told the guarantors.

**Fix.** A holder that has taken its mark off and stayed silent is marked again at once. A probe ends when a mark is old
enough for the guarantors to be told. In 25 runs of that story the longest wait was 13.3 s, and is now 7.1 s.

**Test.** `TestAViewChangesWithin10sBesideAHolderThatIsHalfCutOff` in `sim`.

**Cost.** None.
