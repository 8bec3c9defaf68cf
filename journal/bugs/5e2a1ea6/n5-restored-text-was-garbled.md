# N5. `restore --table` garbled text, and reported success

Status: fixed. Found by an independent test of the operator's tools.

**How it showed.** The database had a default `client_encoding` of LATIN1. The restored table had two letters for each one
outside ASCII. With `default_transaction_read_only` the command failed.

**Cause.** The command sends UTF-8 through an ordinary session, and set only `search_path` there.

**Fix.** It gives every parameter its built-in value first (`settings.BuiltIn`), so that no default of the database, of the
role or of the environment counts. A list of the parameters that matter would have missed the next one.

**Test.** `TestATableIsRestoredAlikeUnderAnyDefaults` in `server/node`, which fails without the fix.

**Cost.** One round trip.
