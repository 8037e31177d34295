# A stolen command post

## The problem

A post's key was in every directory for good. Its thief could retire every unit and revoke every radio, and only a new incident stopped that. A deputy that was added later had a key that followed from that of `ic`, so one theft took both.
Unless a row says so, the losing options below were weighed and not built.

## Who signs

If one post could replace the other, so could its thief. So only `authority.key` does, by a change to the tree that we call a *warrant*. It adds a deputy too, which then has the key that `init` would have given it.
`ic` could have drawn a deputy's key at random and forgotten it. But the authority could then not keep that deputy's enrolments valid after a theft, as it works out their certificates from the post's secret.

Reading this code showed that only the writer kept a post from giving the other's address. Every node now checks that.

## Two steps

Without a deputy no post is left to call, and no division holds all that the old one signed. So `post replace` calls no node: the new relay brings its own warrant, as any new relay does.
Once a post has heard every unit, `post revoke` says what stays valid. The replacements of one post are numbered by the clock of the machine that signs them, and no node reads that as a time.

## The last valid change

| option | why, or why not |
| --- | --- |
| Number a post's changes, and name the last | A thief signs under an old number. Released amendments have none |
| A chain of hashes | A node holds only the present tree and its own division's enrolments, so it could not follow the chain |
| List what is void | The thief signs more, and any node takes a signed change from a stranger |
| The new post signs all that is valid again | It changes the id of every record, and each enrolled radio's key follows from its enrolment |
| List what stays valid, by digests | **Chosen.** It is the rule for a stolen relay, in the same function |

A person still names one last deed, and the program keeps all that surely came before it. It [asks about any that it can't place](bugs/1263-deeds-in-a-false-order.md). A deputy knows the ages for a day, and a post that has just started knows few.

A post also certifies keys, which no record holds. Its thief could make one for any unit or enrolled radio. The authority can work out each true certificate, so the list keeps those, and each unit ends the sessions that a false one could have opened.

The list goes in parts of about 400 digests. Each part speaks for its own share of all digests, so no part voids what another keeps, in whatever order they come.

## Coming back

The tree and the roster were sets that only grow. A node now drops the void records, and works out the rest afresh. [It has since come to keep them](void-records.md). Three things needed more:

- A radio that had been told of its revocation never dialled again. It now dials for 15 s after each start, and every five minutes.
- A move takes the place of the one before it, so voiding it would send the unit to its first parent. `post revoke` moves it back to the last.
- Orders and cancellations stay with those who took them, with a doubt, [as a stolen relay's do](new-relays.md#what-was-taken-before-the-news-came).

## What it costs

By count, every node gets and keeps 12 B for each valid deed, and 24 B for one that made a key. With 1,000 enrolments that is 24 kB, or 14 s of a link. With a whole season's 190,000 it would be 4.6 MB, which is more than a device's memory target.
Nothing larger than a test's 1,000 digests was run. A list that a node could fetch by its own division would mend that.
