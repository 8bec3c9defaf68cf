# O3. An archiver that was restarted in a backlog hung for good

Status: fixed.

**How it showed.** It logged "already exists" for ever, and did not exit.

**Cause.** It started from its hold, which moves only every two seconds. The same changes gave the same segment, whose
name was taken.

**Fix.** A whole segment of that name counts as stored, once it has been synced. A damaged one is replaced.

**Test.** `TestASegmentCanBeStoredAgain` in `server/backup`.

**Cost.** None.
