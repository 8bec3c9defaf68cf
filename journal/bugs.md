
## A range was left with four voters

**Symptom.** In the simulator, a range of five nodes in four regions lost two disks and never came back. **Cause.** A node that had been dead for long was
dropped from the targets although no other could replace it; the disks went before it had been made a voter again. **A wrong guess** was `Step`, which did
have the same fault while it waited for an unreachable target, but mending that left the seed failing. **Fix.** Neither lowers the number of voters now.
**Tests.** `TestDeadNodeStaysIfNoneCanReplaceIt`, and `TestMovesEndAtTheTargetsAndNeverLoseARegion` counts voters.
