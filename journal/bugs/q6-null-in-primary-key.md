# Q6. A partitioned table's primary key admitted NULL

Status: fixed.

**How it showed.** After `ADD PRIMARY KEY (id)`, a partition that already had `UNIQUE (id)` took rows whose `id` was
NULL.

**Cause.** That index was adopted as the copy of the key, and only the making of a new copy set NOT NULL.

**Fix.** Partitions at every depth check and take on their parent's NOT NULLs.

**Test.** `sqltest/testdata/alter_passes.sql`.

**Cost.** None.
