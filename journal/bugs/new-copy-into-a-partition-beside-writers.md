# A large COPY into one partition failed beside writers of another

Status: fixed.

**How it showed.** It got `40001` while payments went into the current month.

**Cause.** The load moved every partition to a new space, and so relied on all being at rest.

**Fix.** A partition that gets no row stays where it is.
