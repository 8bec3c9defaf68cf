# LA1, LA2. Payments that wait for a locked account stop other accounts' payments

**Who found it.** An independent test of the system at its limits.

**How it showed.** While a merchant's row was held for 25 s, payments between other accounts that used the same function got `53000`, and waited up to 19 s (LA1). While eight shops' rows were held, another role's payments on a hot row stopped altogether (LA2). The nodes had CPU to spare.

**Cause.** A statement's shipped runs shared one lane, which took a wait for a lock as overload and narrowed, and the merchant's older retries filled it (LA1). The executor admitted 4,096 transactions, with no share for a row or a role (LA2). With each limit taken out, the others waited at most 0.4 s.

**Fix.** The lanes are gone. Only a row that the executor names as short is throttled, and a wait for a lock is no such sign. Members that wait for locks have a bound of their own, of which each row gets a share, and they wake a few at a time. [Rows' accounts](../../rows-accounts.md) has the measurements.

**Cost.** While some row is short, a statement that ships all its runs makes one more run at its gateway. Eight rows that are locked at once keep 455 waiters each at the executor, and the others get `53000`.

**Tests.** `TestWaitersForLockedRowsHoldUpNoOtherRow` in the simulator, `TestARowIsNotNarrowedByWaitsThatAreNoOverload` and `TestShipmentsThatWaitForALockLeaveRoomForOthers`.
