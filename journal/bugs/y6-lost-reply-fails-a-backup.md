# Y6. One lost reply from S3 failed a backup

Status: fixed.

**How it showed.**
A write was stored, and answered with a 500. The library repeated it, and got a 412.

**Cause.**
The repeated write met its own file, and was taken for a second writer.

**Fix.**
After a 412 the file is read, and the write has succeeded if the bytes are the same. A 409 is tried again.

**Test.** `TestAWriteSurvivesALostReplyAndAConflict` in `server/backup`.

**Cost.**
One read after each 412.
