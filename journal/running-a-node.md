# A node among other programs (bugs 258, 260 to 262, and 264)

**All are mended.** Each was an assumption about a node's surroundings that no test of ours broke, since only our own client and harness ever ran it. Scripts with `curl`, a full pipe and `ls -l` showed them.

| Bug | We assumed | What happened | Now |
|---|---|---|---|
| 258 | A caller that stops sending has gone | `Settle` ended well, without its receipts | It ends when the session has no watch or follower left |
| 258 | Calls may share the node's context | 20 to 27 of 40 waiting calls were told `canceled` at a stop | One interceptor makes that `unavailable`: 0 of 40 |
| 264 | Writing a log never waits | A full pipe stopped the votes | A queue of 1 MiB, which drops and counts |
| 264 | Nobody sends signals or renews certificates | SIGPIPE and SIGHUP killed the node | Both are ignored, and a handshake reads the files again, at most once a second |
| 260 | Every founder needs the opening positions | Leaves got them too | `genesis` names the relays, and `init` asks a leaf for none |
| 261 | The umask is the user's business | Receipts and statements were 0644 | Package `durable` writes 0600, unless asked to `Publish` |
| 262 | Relays would agree before serving observers | One relay could show everything to any member | The chain's parameter `observers` must allow it too |

## What we tried, or turned down

- **A graceful shutdown at every stop** added 1.0 s to each, since net/http waits that long on an idle HTTP/2 connection. It now waits only if a call is in progress.
- **Half-closing showed a second fault.** The node forgot an instruction without an outcome and told nobody. A stream that can't resend would have ended well with no answer, so it is now told `ask_again`.
- **The log's queue was not enough.** A node that failed would hang on printing its error, and never be restarted. It now exits a second later whatever happens. A panic's trace still goes straight to the pipe.
- **Reading the certificate at SIGHUP** would need the signal passed on to the ledger node, perhaps on another machine, and a hook in each renewal tool.
- **Gzip and TLS 1.2 stay refused,** and the page on the API says so. Signatures don't compress, and the limits on memory count bytes as they arrive.
- **The gateway's replies stay 0644,** in directories that it makes 0700. The back office is often another user, and the directories are how it is let in.

## Smaller ones

- A third of messages counted as dropped on a healthy network. They were those that a relay sends to itself: without them, 0 of 5,284 on seven validators.
- The console divided stake of the old table by the total of the new, and showed 131%. It now weighs who is present by the table that it shows.
- A retired validator's archive is told nothing more by its validator, so it was "catching up" for ever. It now says `retired`, and shows nobody as present.
- 387 of a release's 912 links were dead. Rewriting them needs a public address, and choosing files would break again, so the archive has the whole tree.
