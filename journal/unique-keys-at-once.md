# A unique key is checked when it is written

**Status:** in use. It makes [the late check](orm-trips.md#new-unique-keys) a setting, which is off by default.

**Problem, and how we knew.** Release 0.1.0 let an INSERT succeed if the region's replica had never seen its key, and left the check to the commit. We had written that
"only a true race is found late". That was wrong. A commit in us-central is acknowledged in 42 ms and reaches eu-central in 57, so a transaction that began afterwards was told that the key
was free in 29 and in 30 tries of 30 ([DA1](bugs/94960018/da1-insert-succeeds-on-a-committed-key.md)). An application that claims a reference and then charges a card charged it twice.

| Option | Verdict |
| --- | --- |
| Ask the replica for a fresher view | It cannot know of an open transaction's key, and to be fresh it must ask the leaseholder, which is the trip. |
| Keep the default, and document ways out | That was 0.1.0. A program that is right on PostgreSQL was wrong here. |
| Delete the late check | The simplest, but an ORM that can accept it would lose a trip for each INSERT. |
| **Lock at once, unless the key is random or a setting accepts the late error** | Chosen. |

**Random keys.** A key is random if one of its columns has a UUID that the running statement has drawn. The session's `Env` keeps the last two, and a new statement clears them, since a client may
have been shown the value. This goes by values and not by the plan, so a trigger or a cast cannot fool it. A UUID that the client makes is not random to the server: a retry sends it again.

**Older nodes.** A node of 0.1.0 passes over a role's or a database's setting that it does not know, and so does its executor in a shipment. So the setting needs no version of the cluster. Two uses would
fail there. `regionfast restore --table` resets every parameter by name, and leaves this one out. A routine's `SET` clause may not name it.
