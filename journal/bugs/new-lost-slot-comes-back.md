# A lost slot came back when `change_retention` was raised

Status: fixed.

**How it showed.** Its `wal_status` was `reserved` again and it could be advanced, though its history was gone and every
stream failed. It also made all nodes keep old versions again. An archive's hold did the same.

**Cause.** Each reader of a hold compared it with the limit of the moment.

**Fix.** The node that keeps house ends a hold that is over the limit, in its row. Nothing else goes by the limit, so no
history is collected, and no slot is called lost, before that is for good.

**Test.** `TestALongerRetentionBringsNoLostSlotBack` in `server/node`.

**Cost.** A hold lapses up to two seconds later. An older binary would go by the limit again.
