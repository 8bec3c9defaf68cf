# P4. Notifications came out of the order of their commits

Status: fixed.

**How it showed.** Forty clients flipped one row and notified its old and new values. A listener heard `0>1, 0>1`, which
no order of commits gives.

**Cause.** The members of a group share a timestamp, and are sorted by a count. Each drew its count before it waited for
its turn, and others could pass it meanwhile.

**Fix.** A member draws its count again as it joins the group, under the executor's lock.

**Test.** `TestTheNotificationsOfAGroupComeInItsSerialOrder` in `server/node`.

**Cost.** A member encodes its notifications twice.
