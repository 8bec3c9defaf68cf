# S2, S15. A letter outside ASCII got a setting past its check

Status: fixed.

**How it showed.** `set_config('sessİon_replication_role', 'replica', false)` switched off triggers and foreign keys for
any role. The startup option `regİonfast.as_of` skipped the check against the future, and one read then stopped a lone
node's writes to a table.

**Cause.** The checks compared with `strings.EqualFold` and the setter with `strings.ToLower`, and only the second turns
U+0130 into `i`.

**Fix.** All of them use `settings.Fold`, which knows only the letters of ASCII, as PostgreSQL does. A range
no longer trusts its gateways either. One with a single voter, whose lease has no end, lets a request wait until it is
within a second of its own clock. Any other range's lease ends within seconds.

**Test.** `definers.sql` and `TestNoSpellingOfAStartupOptionSkipsItsCheck` in `sql/sqltest`.
`TestALoneVoterServesNoReadFarInTheFuture` in `sim`, with a planted bug.

**Cost.** None.
