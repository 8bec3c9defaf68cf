# KB29. One role's flood got others' payments refused

Status: fixed. [TR1](tr1-flood-still-refuses-payments.md) is what the first fix left. It was [a known issue](../new-floods-crowd-others-out.md), which an independent test reproduced.

**How it showed.** Beside one role's 300 writers of 100 kB rows, 2 of another role's 128 payments got `53000`.

**Cause.** A gateway's tickets did not say whose they were. All waited in one queue, and all were refused once over 32 waited.

**Fix.** Each role has its own queue, and a free credit goes to the role that holds the fewest (`kv/admission/roles.go`). The waiting
roles share the 32 places for long waits. The same mistake was in the refusal of late reads, which now spares a role with few credits
while another has most. Leaseholders needed no change, since they grant to gateways. Two runs of that load then refused none of 252 payments.

**Test.** `TestAFloodDoesNotGetAnotherRolesPaymentRefused` and `TestAPaymentOutwaitsAFloodThatKeepsItsCreditsForSeconds` in
`kv/admission`. Both fail if all tickets have one role.

**Cost.** Giving a credit to a waiter takes a look at each role that waits. A gateway keeps 16 bytes for each role that has logged in.
A flood still slows the others, and a payment that gets no credit in 5 s is still refused. The memory for large commits, the queue
of one hot row, and the crowds that wait for an election or a sequence know nothing of roles.
