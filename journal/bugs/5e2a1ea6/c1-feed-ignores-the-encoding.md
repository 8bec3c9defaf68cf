# C1. The feed sent UTF-8 to a consumer with another encoding

**Found by** an independent test of the connectors.

**How it showed.** A LATIN1 subscriber got its first copy converted, and the stream as UTF-8. It stored garbled text, and updates of rows with such keys did nothing.

**Cause.** `pgoutput` built its own messages, and never saw the session's encoding.

**Fix.** Every name and value passes `pgoutput.convertFrom`, which uses the conversion that query results use. A character that the encoding lacks ends the stream with `22P05`.
Our first version also dropped the earlier transactions that were still in the buffer, so the consumer could never have got them. They are now flushed first.

**Test.** `TestTheFeedIsInItsConsumersEncoding`, which was seen to fail without the fix.

**Cost.** Outside UTF-8, a binary array of text that is not ASCII ends the stream with `0A000`, as it fails a query. `test_decoding` stays in UTF-8, since PostgreSQL 15 does not convert it either.
