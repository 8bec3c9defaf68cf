# P5. A transaction that scanned many rows starved while any row was hot

Status: fixed.

**How it showed.** Beside sixty clients that each added up 100 rows and charged a hot account, a call that added up 2,000
got no answer for as long as they went on.

**Cause.** A batch has room for 2,048 scanned rows. A member that did not fit kept no place, and smaller ones filled the
next batch before it had run again.

**Fix.** Members that find no room are kept in order of age, and each batch takes the eldest of them beyond its limit.

**Test.** `TestGroupsHaveRoomForAMemberThatScansMuch` in `sim`.

**Cost.** A batch may scan twice as many rows.
