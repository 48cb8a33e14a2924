# Bug 111: a stranger keeps out new connections from its own address

**Known issue,** now only while the stranger keeps dialling. Whoever shares a desk's IP address can fill a node's API, and then take each place as it falls free, so that the desk's new connections may need many tries. Give a desk an address that no stranger can call from, and put no proxy in front of a node that makes all callers one address.

**Found by.** A review of the fixes for bugs 46 and 48.

**How it showed.** By reading, and then in its test, where idle connections have every place.

**Cause.** When the API is full, only an address that holds more than the newcomer's loses a connection. Until a newcomer has had its handshake and made a call, nothing tells it from a stranger at its address.

**Fix.** In part. When an address's own connections fill the API, the younger half of its largest party's take turns of 10 s. A party is those that have proved one member, or those that have proved none.
So idle connections keep nobody out, with or without a member's key. The older half stays, which spares the desks that were there first: at 500 dials a second, none of 8 was closed. A newcomer that proves its member in its turn stays too.

**What is left.** Those turns free 51 places a second, and they go to whoever dials first. A stranger that dials `r` times a second leaves a newcomer's try a chance of about `51/r` at best. No rule can do much better while their first packets look alike.

**Cost.** If one honest party has most of an address's connections and the API is full, its younger ones are closed for newcomers, and dial again.

**Tried before.** A newcomer could evict a connection of its own address that has proved no member. But a stranger that calls again whenever it is hung up on would then turn all those places over five times a second, while a handshake waits for up to 3 s.
It would also evict desks' idle streams, which prove nothing until they carry an instruction, and which are safe today. And with a member's key the stranger's connections would all be proved.

We built the mildest form, in which a newcomer evicts the oldest such connection only if that is over 10 s old, and dropped it. It shuts out the desks that are safe today, and a stranger can still outrun it.
Here a stranger has taken every place but those of 8 idle connections that were there first. The clock is a fake one, and there is no TLS.

| The stranger's further dials a second | Newcomers that got in, of 100 | Of the 8, closed |
|---|---|---|
| Any of these, with no eviction | 0 | 0 |
| 0 | 100 | 1 |
| 50 or 100 | 100 | 8 |
| 150 | 68 | 8 |
| 500 | 18 | 8 |

A connection also waits with the strangers until its first submission has been read, which for a large one takes more than its overdraft. So the Go client first shows each relay one instruction that the ledger has had: see [bug 46](bug-46-empty-submissions.md). One that has had no receipt yet, and the TypeScript client, show none.

What should work is a pass in the first message, as [validators have](../../docs/specification/network.md), with some places for each member. It must not show onlookers which member is calling. And neither client holds a member's key when it connects, so both would need a new option.

**Test.** `TestAStrangersIdleConnectionsShutOutNoNewcomerAtItsAddress`, `TestAStrangerDrivesOutNoDeskThatCameFirstOrHasProvedAMember`. `TestAStrangerThatKeepsDiallingShutsOutNoNewcomerAtItsAddress` is expected to fail.
