# Whose idempotency key it is

**Problem, and how we knew.** `23505` for a key tells a client that it has paid. [SA4](bugs/94960018/sa4-role-uses-up-anothers-key.md) showed that any role with the right to use keys could bring that about, from any database.

| Option | Outcome |
| --- | --- |
| A set of keys for each role or database | Rejected unbuilt. A service that changes its login, or moves its database, would pay twice. |
| Read the key's owner after the error | Rejected unbuilt. It adds a trip to each repeat, and the row may have been deleted meanwhile. |
| Store only the role that used the key | Rejected unbuilt. A service's second login could not settle a payment of its first. |
| Store only the role that has the grant | Rejected unbuilt. After a grant to PUBLIC, all would be one service again. |
| Store the database, the role, and those of its groups that have the grant | Chosen. |

**The choice.** Two uses are one service's if they are in one database, and their lists of roles have one in common. The list is stored, so it outlasts a login that is dropped.

**Keys that a `SECURITY DEFINER` routine sets.** At first such a routine used a key as its owner. That was a wrong guess, as [KC1](bugs/94960018/kc1-definers-of-one-owner-share-keys.md) and [KC2](bugs/94960018/kc2-repeat-refused-after-a-change-of-owner.md) showed.

| Option | Outcome |
| --- | --- |
| Store the owner and the caller | Rejected unbuilt. If either may match, KC1 stays. If both must, KC2 stays. |
| Store only the caller and its groups | Rejected unbuilt. Such callers seldom have the grant, so a service's second login could not settle a payment of its first. |
| Add the innermost definer routine | Rejected unbuilt. Two services' routines may set their keys through one helper. |
| Add the outermost routine of any kind | Rejected unbuilt. Two services may call their own definers through one wrapper. |
| Add the outermost definer routine | Built, and replaced. Its ID outlasts a change of owner, name or body, but [all its callers counted as one](bugs/94960018/kc6-callers-of-one-definer-share-keys.md). |
| Add the caller's groups that have EXECUTE on that routine | Rejected unbuilt. One group often has EXECUTE on all routines of a schema, which would bring KC1 back. |
| Add each such group paired with that routine | Chosen. A pair is one number in the list, so the comparison is as it was. |

The list is a third field of the key's row, which SQL does not show. Every place that finds a used key has just read that row, so `kv.KeyUsed` compares the two rows there, with no trip. The field is written from `version.KeyUsers` on. A row without it gives `23505` to all, as it did.

**What it does not do.** Another role can still make a payment fail. Services that have the grant through one common group count as one, whether that is the grant of the keys or of one definer routine. Nothing tells them from two logins of one service. `COPY` of the keys does not carry their users.
