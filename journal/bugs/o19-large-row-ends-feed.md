# O19. An update of a very large row ended a slot for good

Status: fixed.

**How it showed.** After an update of a row of 135 MB, every stream from the slot failed with `54000`.

**Cause.** The old and the new row together exceeded a message between nodes.

**Fix.** Such a reply leaves the old row out and says so. The feed then reads it at the timestamp before.

**Test.** `TestAChangeIsReadThoughItsTwoRowsExceedAMessage` in `sim`.

**Cost.** One more byte for each change on the wire.
