# F4. Notifications of payments to one account came out of order

Status: fixed. An independent check of histories found it.

**How it showed.** Clients in five regions each inserted an entry, notified, and added to one account. From 2 to 5% of the
notifications came before that of an earlier commit. With no sequence, 6 of 1,431 did, and on one node none of 22,000.

**Cause** (read). Additions to one row can commit at one timestamp, which a busy `bigserial` makes common. Rows and the feed
then go by the transaction's id. `Hub.poll` in `sql/notify` went by the sender's random process number.

**Fix** (`sql/notify/order.go`). If a poll finds rows of one timestamp, it asks for their versions, as the feed does, and sorts by those.
The id could not go into the row, since it is chosen after the row has been written.

**Test.** `TestNotificationsOfOneTimestampComeInTheOrderOfTheirCommits` in `sql/notify` was seen to fail without the fix.
On five regions, 1,391 and then 1,398 notifications came in order.

**Cost.** A poll that finds a tie makes one more trip. A commit does nothing more.
