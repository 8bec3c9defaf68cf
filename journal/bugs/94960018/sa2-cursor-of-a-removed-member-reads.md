# SA2: a cursor's later fetches made look-ups that nobody checked

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** Under READ COMMITTED, a cursor that was declared after 100 shares had been deleted returned their documents. So did a fetch size.

**Cause.** A portal kept the snapshot from moving even while it was being opened, and its look-ups were checked only up to its first row.

**Fix.** A lone cursor moves the snapshot as a query does. If that fails, its look-ups are due each time that its query goes on, whether for a fetch, a write or a commit.

**Cost.** Such a cursor, whose snapshot could not move, makes one more trip for each fetch.

**Tests.** `TestACursorGivesNoRowWhoseShareHadGone`.
