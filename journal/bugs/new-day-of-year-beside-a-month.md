# `to_date` ignored the month if the pattern also had `DDD`

Status: fixed.

**How it showed.** `to_date('2011-12-18', 'YYYY-MM-DDD')` gave January 18, where PostgreSQL gives December 18.

**Cause.** The day of the year replaced both the month and the day.

**Fix.** It gives only those that are missing.

**Test.** `day_of_year_and_month.sql` in `sqltest/testdata`.

**Cost.** None.
