# A stray boot made a node's next restart count as a reboot

Status: fixed.

**How it showed.** In one seed of the simulator, two disks were wiped and the other nodes merely restarted. One of them
went into recovery, and time never started again.

**Cause.** Fifteen seconds earlier that node had gone back to old copies several times. One short run took a higher
[boot](r1-old-folder-votes.md) than the run after it, which heard of that only once it was confirmed, and rightly went on.
But its next start found a boot above its own, and took its folder for an old one.

**Fix.** A confirmed process that hears of such a boot makes a higher one known, and takes it as its own once three other
seats have stored it (`outbid` in `cluster/clock/boots.go`).

**Test.** `TestAConfirmedNodeGetsAboveAStrayBootOnceThreeSeatsHaveStoredThat` in `cluster/clock`, with two planted bugs.

**Cost.** None.
