# Nods only when asked, and fewer calls

**The problem.** Among 440 relays on full machines, packets that carry nothing help to make a slow height slower ([bug 1529](bugs/bug-1529-liars-packets-fill-crowded-machines.md)). Since [bug 519](bugs/bug-519-silent-links.md) every message was answered within 1.5 s, by a nod if need be. Most links between relays carry a message or two one way, and then nothing for a minute, so nearly every use of one cost a nod. [The specification](../docs/specification/network.md#links) has today's rules.

## Nods

These are packets a second in a calm network, simulated: 600 validators with 220 relays, by `tidelab sim play --packets`. The simulator is deterministic, so each is one run.

| | Nods between relays | All packets |
|---|---|---|
| Every message is answered | 3,362 | 14,519 |
| Only a question is | 318 | 10,540 |

**What asks.** A question is four bytes at the end of a write, so it costs no packet. What matters is repeated every 1 to 3 s, so a write asks if it follows an unanswered one by that much. The eighth unanswered write asks too, which bounds what a seldom used link can lose.

**A firewall needs no nods.** The kernel knows that its packets go unacknowledged. So after a write that asks nothing, we look at that once. Only a proxy that hangs, and still acknowledges, needs the question.

**What we had wrong.** We first used the thrifty rule on all nodes. Behind a hung proxy, four real validators then had a receipt 9.2 s after the hang, against 7.0 s before. A node with at most 64 links now asks with every write, and it is 7.0 s again. We guessed that a large relay would find a hung proxy about 2 s later than it did. With 68 relays it was up to 5 s, which was [bug 1797](bugs/bug-1797-many-relays-find-a-hung-proxy-late.md). We have not measured that with hundreds of relays, where making all links again takes longer than finding them dead.

**Not built.**
- *A ration of questions for each node.* A relay sent only 15 nods a second, so a ration that finds a stall quickly would have saved half at most.
- *Asking while a height is overdue.* That sends more packets just when machines are full.

A peer can make a node ask with every write, by letting a connection go silent once a minute. That brings back the old cost and no more.

**Mixed builds.** A certificate says that its holder knows questions. With any other peer, all is as it was. Two validators of each build had no ban and no second call in 20 calm seconds, and got over a hung proxy.

## Second calls

A relay that stood still for 3.5 s drew a second call from every peer that had written to it, and did half a handshake for each as it woke. Now only a peer that has asked calls, which by the table is a tenth as many. The callee nods first and waits half a second, and the caller hangs up at the first byte. So a relay that was only slow checks a pass and does no handshake. That is counted and tested, but was not timed, and the simulator has no second calls.

## Keep-alives

The 150 empty segments a second in [an earlier run](full-size-version-4.md) were indeed keep-alives, at Go's 15 s, which was later raised to a minute. On 100 idle connections we counted four segments a minute for each, since both ends probe. With 440 relays that is 105 a second from each machine, or 2%. At three minutes it is 35. Nothing waits for them: a dead link is found when it is used.

## A change's new links

At full size a change that added about 50 relays opened 1,400 connections on each machine at once, and the first slow pair followed. Every relay hears of it in the same block. Those links are now made at random times within 15 s among 440 relays, or as soon as a message needs one. By arithmetic that takes a machine from about 500 handshakes a second to under 100. **It was not measured by itself.** A node that has just started still dials at once.
