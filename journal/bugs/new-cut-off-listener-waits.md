# A listener on a node that was cut off waited in silence

Status: fixed.

**How it showed.** The guide says that a listener's connection ends with `53000` once its node has been unable to poll for
a minute. It did so only when the node was back, so a client of a node that stayed cut off never went to another.

**Cause.** The minute was measured in the cluster's time, which such a node does not have.

**Fix.** After a poll that has failed, the node also measures it on its own clock.

**Test.** `TestAListenerIsDroppedWhileItsNodeIsStillCutOff` in `sql/notify`.

**Cost.** None.
