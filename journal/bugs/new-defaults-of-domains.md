# A row could get another default than in PostgreSQL

Status: fixed.

**How it showed.** An INSERT through a view took the table's default for a column of a domain, where PostgreSQL takes
the domain's. `ALTER DOMAIN ... SET DEFAULT` reached the domains that were made from it, and DROP DEFAULT on one of those
brought back its base's.

**Cause.** A view had no defaults of its own, and a domain without a default took its base's each time.

**Fix.** Both follow PostgreSQL. A derived domain is given its present default, or NULL, before its base's changes.

**Test.** `defaults_of_domains.sql` in `sqltest/testdata`.

**Cost.** None. The catalog at first showed the text `NULL` as the default of such a domain. It now shows none, but for
those that an older build made. `domain_defaults_shown.sql` tests that.
