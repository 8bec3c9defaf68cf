# K45: any role could raise its own deadlock_timeout

**Who found it.** An independent check before release 0.1.0.

**How it showed.** A role kept its waits out of `log_lock_waits` by raising the parameter. PostgreSQL lets only a superuser set it.

**Cause.** It was missing from `settings.ChoosesWhatIsLogged`.

**Fix.** It is in that list.

**Cost.** An ordinary role that sets it gets `42501`. A default that a role has already stored for itself stays until a superuser resets it.

**Tests.** `TestOnlyASuperuserChoosesWhichWaitsAreLogged`.
