# LA1, LA2. Payments that wait for a locked account stop other accounts' payments

**Status:** open.

**Who found it.** An independent test of the system at its limits.

**How it showed.** While a merchant's row was held for 25 s, payments between other accounts that used the same function got `53000`, and waited up to 19 s (LA1). While eight shops' rows were held, another role's payments on a hot row stopped altogether (LA2). The nodes had CPU to spare.

**Cause.** A statement's shipped runs share one lane, which takes a wait for a lock as overload and narrows, and the merchant's older retries fill it (LA1). The executor admits 4,096 transactions, with no share for a row or a role (LA2). With each limit taken out, the others waited at most 0.4 s. [The design](../../busy-accounts.md) has the planned fix.

**Test.** `TestALaneIsNotNarrowedByWaitsThatAreNoOverload` is expected to fail, and shows the cause of LA1. So is `TestShipmentsThatWaitForALockLeaveRoomForOthers` in `kv/ship`, for LA2. Its waiters differ from the other payment by their gateway, as that package knows no roles.
