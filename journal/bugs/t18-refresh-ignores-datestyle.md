# T18. A materialized view was filled without the session's DateStyle

Status: fixed.

**How it showed.** Under `DateStyle = 'ISO, DMY'` a query read `01/02/2020` as 1 February, and its materialized view
held 2 January.

**Cause.** The session that reads the rows copied the time zone, and not the styles.

**Fix.** It takes all the settings, through `restoreSettings`.

**Test.** `TestAMaterializedViewIsFilledInTheSessionsDateStyle` in `sql`.

**Cost.** None.
