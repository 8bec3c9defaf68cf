# KB37. A large commit on a slow link failed others, or was sent again and again

Status: fixed. It was [a known issue](../new-large-commit-blocks-link.md), which an independent test reproduced with 20 MB at 8 Mbit/s.

**Cause.** A commit behind the large entry heard nothing for 10 s, and gave up with `40003`. And a leaseholder took a small record for
abandoned after 4 s, while its attempt's large one was still on its way.

**Fix.** While a large record replicates, its leaseholder tells the waiting gateways to wait on (`kv/replica/participant/large.go`). It does so
for no longer than that record's own gateway allows. After one slow attempt, each prepare says how long the others may take.

**Test.** `TestALargeCommitOnASlowLinkFailsNoOther` and `TestASlowCommitIsNotTakenForAbandonedByAnotherNode` in `sim`, which were expected to fail.

**Cost.** A prepare has one more byte. Others in the range still wait for the entry, a commit across ranges is still sent twice, and a link of
under 0.5 MB/s can still outlast the allowance.
