# A store that never answered stopped the archive in silence

Status: fixed.

**How it showed.** A fake of S3 took a request and never answered. The archiver waited for ever and logged nothing, so
its hold would have lapsed. A backup waited too, and went on renewing its hold on old versions.

**Cause.** Requests to the store had no time limit.

**Fix.** A request gets a minute, and another for each 8 MiB. A read gets 33 minutes, as its size is not known. The
archiver then warns and tries again, and any other command fails.

**Test.** `TestAStoreThatNeverAnswersFailsEachRequest` in `server/backup`.

**Cost.** A link to the store of under 140 KB a second for each worker fails.
