# Rationing refused calls

**The problem.** The API's limits bound what is in progress, and a refusal is over at once. Thirty [hostile observers](observers.md) that asked for one stream
too many every 10 ms cost a relay more than all the streams that it served. Bad tokens and forged instructions could do the same, without a key. Callers can be told
apart only by address, and a firm's desks may share theirs with the flooder, as the bench's do.

| Considered | Why not |
|---|---|
| Refuse an address's calls once it has had too many refusals | It shuts out the desks there, and those refusals cost as much as the first. |
| Answer refusals slowly | A caller needn't wait for the answer, and the calls that wait take the places of desks' calls. |
| Hang up on the flooder | It comes back with a TLS handshake, which costs more than the call. |

**The decision.** Stop reading, since a call that is not read costs nothing. The address runs up the debt, but only a connection that has had far more refused
than accepted waits for it. A closed connection keeps its place in the limiter of connections until its part is paid. [api.md](../docs/specification/api.md#limits) has the rates.

**Measured** with four validators, 1,000 transfers a second and 30 hostile observers, for 40 s, both versions at once on a busy machine. The victim used 1.03 cores before and 0.53 after,
of which most is the streams that it does serve. Desks' p99 was 2.65 s before and 2.46 s after.

**What we had wrong.** At first the debt began below zero, to allow a burst. An address with one short connection at a time then owed nothing when it closed, and was forgotten.

**What is left.** Calls that succeed, pages and handshakes are not rationed. A flooder that keeps reconnecting fills its address's places, as one that held its connections open
always could: desks at that address keep their connections, but may get no new one.
