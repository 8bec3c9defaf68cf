# KC6: the callers of one definer routine shared their keys

**Who found it.** It was the stated limit of [KC1](kc1-definers-of-one-owner-share-keys.md)'s fix.

**How it showed.** Two services set their keys through one `SECURITY DEFINER` routine. If one had used `order-1`, the other's first payment under that key got `23505`, and was never made.

**Cause.** A key's row named the routine, and any caller of that routine matched it.

**Fix.** The row names the routine only together with a group of the caller's that has the grant of EXECUTE on it. [The decision](../../whose-key-it-is.md) has the options.

**Cost.** Two logins of one service must have that grant, or the grant of the keys, through one group. Otherwise a repeat by the second login gets `42501`, and commits nothing. The keys of releases name nobody, and give `23505` to all as before.

**Tests.** `TestServicesThatCallOneDefinerDoNotShareTheirKeys` fails without the fix. `TestAGroupThatMayCallTwoDefinersDoesNotJoinTheirKeys` keeps KC1 from coming back.
