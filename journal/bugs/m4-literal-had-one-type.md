# M4. A literal that was compared with two columns kept the first one's type

Status: fixed.

**How it showed.** `'2030-01-01 18:00+00' BETWEEN first_day AND ends` lost its time of day, because `first_day` is a
date, and a DELETE took a row that it should have left.

**Cause.** The statement ran as a template. There the literal is a parameter, which has one type.

**Fix.** The planner notes when it uses an untyped parameter a second time, and the statement then runs as it was
written.

**Test.** `sqltest/testdata/literal_types.sql`.

**Cost.** Such a statement is parsed and planned for each new literal.
