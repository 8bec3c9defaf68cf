
## A move left four voters while it waited for the fifth

**Symptom.** In the simulator, a range that lost two disks never came back. **Cause.** With fewer regions than replicas, the new fifth replica was in
another region than the old one; while its node was unreachable, `Step` dropped the old voter anyway, because that region had another. **Fix.** An old voter
stays until the count is made up. **Test.** `TestMovesEndAtTheTargetsAndNeverLoseARegion` now also counts voters.
