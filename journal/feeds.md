# A feed repeats what stands

## The problem

The feed was a handset's connection turned round, so it took the server for one app that remembers all that it is told. A server is many users who come and go unseen, and it keeps what it likes.

| what it is sent | what the server does | bug |
| --- | --- | --- |
| a shape, and then its deletion | `taky` keeps the shape until it is stale | [3015](bugs/3015-cancelled-outline-stays-on-a-server.md) |
| a `911 Alert` | TAK Server repeats it until it is cancelled | [3016](bugs/3016-server-pins-a-mayday.md) |
| a chat, or an alert's cancel | it passes it to those who are connected, and forgets it | [3017](bugs/3017-later-user-misses-an-evacuation.md) |

## The rule

The feed relies on no memory but its own. Each minute it sends what stands and what has lately ended, and it leaves nothing on the server that would outlast the truth.

In ATAK's source, `addOrAckChatLine` adds nothing for a message id that it has, and an emergency's type is any text that is not empty. No app was run, so another may show a repeated chat again, or give `Mayday` another icon.

## Options

All but the chosen ones were weighed by reading.

| option | verdict |
| --- | --- |
| Let an outline last a few minutes, as it is sent again anyway | A standing evacuation would then leave the server when the feed's link fails, which is the unsafe side |
| Replace an ended outline with one that is already stale | `taky` does not store such an event, so it keeps the old copy |
| Replace it with one that has no corners | Apps may refuse it, or draw a point |
| Replace it with a clear one that lasts a minute, and then delete it | Chosen. It goes once for each connection, since a repeat would keep it on the server. If the feed's clock is over a minute behind, `taky` ignores it, and the repeated deletion does the work |
| Cancel a mayday and raise it again when it has moved | ATAK tells its holder of each cancel, and a break between the two would clear a live mayday |
| Give a mayday a type that the server does not repeat | Chosen. The price is that a user who connects while the feed is down gets no mayday |
| Repeat only when a new user appears | The feed would have to read the server, and may be in a group that hears no one |
| Repeat only standing evacuations | A user who was away would keep a cancelled order or a cleared mayday |
| Repeat every end that the feed knows | That is up to 4,000 events a minute. The last 32 of each kind are repeated, so a user who was away for more keeps an older outline or alert until it is stale or deleted by hand |

## The server's certificate

A stock certificate names `takserver`, and people dial an address. ATAK checks only the authority.
To do the same, or to accept `takserver` by default, would let any server of that authority take the feed. So the name is still checked, `--server-name` gives it, and the log's error names that option.

The server's scripts make its trust store with `openssl pkcs12 -nokeys`, which lacks Java's mark of trust. The library's default policy drops such certificates, so `--server-ca` reads every one in the file.
