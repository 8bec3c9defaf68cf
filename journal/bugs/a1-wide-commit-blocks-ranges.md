# A1. A commit across many ranges left them blocked when its region was lost

Status: fixed.

**How it showed.** After an UPDATE of 1,000 ranges, the loss of its gateway's region left 200 of them blocked for 29 s
on an idle cluster. They came back four to eight a second. An abort did the same.

**Cause.** An anchor that has the outcome no longer lists the participants. A node ran one recovery for a transaction at
a time, told only the range that had asked first, and ignored its other ranges meanwhile.

**Fix.** A recovery tells every range of its node that asks. If the anchor is still undecided and the attempt spans more
than 64 ranges, only the anchor's leaseholder asks them all, and the other nodes watch the anchor. With 60,000 ranges on
five nodes and five cores, us-west was killed just after a commit, and 0.3 s (an abort) and 1 s (a commit) into one. A
sample of 150 ranges took writes within 2.0, 2.6 and 2.6 s, and the whole table was read within 4.1 s. With no
transaction those were 1.9 and 3.1 s. Each is one run.

**Test.** The three scenarios in `sim/wide_test.go`, each with a planted bug.

**Cost.** Protocol: one more flag. If the anchor's leaseholder cannot reach a participant of a wide attempt, the other
nodes step in 10 s later than they did.
