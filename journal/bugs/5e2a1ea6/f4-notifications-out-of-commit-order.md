# F4. Notifications of payments to one account can come out of order

Status: open. An independent check of histories found it.

**How it showed.** Clients in five regions each inserted an entry, notified, and added to one account. From 2 to 5% of the
notifications came before that of an earlier commit. With no sequence, 6 of 1,431 did, and on one node none of 22,000.

**Cause** (read). Additions to one row can commit at one timestamp, which a busy `bigserial` makes common. Rows and the feed
then go by the transaction's id. `Hub.poll` in `sql/notify` goes by the sender's random process number.

**Test.** `TestNotificationsOfOneTimestampComeInTheOrderOfTheirCommits` in `sql/notify` is expected to fail.
Its store reports one timestamp for two commits.
