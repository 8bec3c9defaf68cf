# The space of a few large rows never came back

Status: fixed.

**How it showed.** Ten rows of 400 KiB were deleted, and thirty retention periods later every replica still had them.
With values of 60 MiB that is 600 MiB, which a `DELETE` on a full disk did not free.

**Cause.** A replica told the collector of its garbage only after 32 overwrites, whatever their size.

**Fix.** It tells of any. The collector passes over a range with fewer only if that is smaller than 1 MiB.

**Test.** `TestAFewLargeRowsAreCollectedOnceTheyAreDeleted` in `sim`.

**Cost.** A large range with a single overwrite gets a pass too, after an hour or two.
