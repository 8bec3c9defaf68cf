# KC2: a true repeat was refused after its routine had changed owners

**Who found it.** An independent test of the fix of [SA4](sa4-role-uses-up-anothers-key.md). That fix brought the bug in, and no release has it.

**How it showed.** A login paid through a `SECURITY DEFINER` routine that set the key. After `REASSIGN OWNED`, its repeat got `42501` in place of `23505`. A client that then took a new key would have paid twice.

**Cause.** A key's row named the routine's owner, and not its caller.

**Fix and cost.** They are those of [KC1](kc1-definers-of-one-owner-share-keys.md). The row always names the client's role, so that role's repeat gets `23505` even after the routine has been dropped.

**Test.** `TestARepeatIsToldThatItHasPaidWhateverBecomesOfItsDefiner`.
