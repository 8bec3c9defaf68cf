# S17. The names of custom settings stayed in a session uncounted

Status: fixed.

**How it showed.** 300 idle sessions of a role with no privileges, each of which had set about ten names of 900 KB for
one transaction, killed the node.

**Cause.** A name stays defined for the rest of the session, in a list that the count of its memory left out.

**Fix.** The list is counted, so a further name fails with `53200`.

**Test.** `TestTheNamesOfCustomSettingsAreCounted` in `sql`.

**Cost.** None.
