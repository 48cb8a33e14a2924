# One signature for many instructions

*Superseded by [envelopes](envelopes.md).*

**The problem.** A relay spent 65 µs on a transfer at `62eb38a`, and 23 of them on its 1.5 signatures. Relays on small machines fell behind after every outage, and a
trial in which signatures cost nothing halved the worst wait there. Faster curve arithmetic would have been ours to write, and needs particular processors.

**What we chose.** A member signs the root of a Merkle tree of instructions, and each instruction carries its path. [Envelopes](envelopes.md) have since replaced that.

- *An envelope that travels whole,* with one signature over a list, would be smaller still. But a retry, a cosigned trade and an authorisation all need one instruction
  to stand alone, and a counterparty must not see the rest. With paths, nothing outside the check of a signature knows that groups exist.
- *Paths in batches* take more room than the signatures that they replace, so a batch stores each group's tree once. A relay hashes it from the bodies up.
- *Checking every instruction after unpacking it* was the first version. Climbing all the paths again cost 3 µs a transfer, half as much as the signatures. Now one leaf is checked for each signer that a tree names.
- *Charging a member for the bytes in the batch* would let a relay raise the charge by splitting a group, and would let a block hold more instructions than it can execute in time. So each is charged as if signed alone.
- *Asking the mempool what it has checked,* as before, compared an instruction's bytes, and so could not see that two share a signature. The verifier now remembers signatures, and the API no longer waits for the loop to ask.

## When a desk sends

This rule has since given way to [a timetable](relay-cpu.md#the-second-attempt), for the same reasons and with half as many groups.

A fixed 250 ms of gathering would add 250 ms to the worst wait, which is that of a transfer that just misses a block. But time spent at the desk is free while the next block is far
off. So the client gathers for a third of the time that is left, and for 40 ms at least. Half of the time saves a fifth of the signatures. We did not take it, for this reason:

**The price is in failures.** If a relay freezes with a group in hand, the desk finds out 0.7 s later and sends it elsewhere, perhaps too late for the block. The oldest in
that group has then waited for the gathering too: up to about 0.5 s more than if it had been sent at once. That figure is argued, not measured. We later [tried a half](relay-cpu.md#what-we-dropped), and it added another 0.5 s in one simulated outage of three.

`go test ./instruction -run - -bench Gathering`, for one of three desks, with members as uneven as the bench's:

| Transfers gathered | Signatures for each | Bytes of signatures for each |
|---|---|---|
| Signed alone | 1.5 | 97 |
| 40 | 0.93 | 73 |
| 200 | 0.47 | 53 |
| 660 | 0.21 | 39 |

Most of what is left is small members, and buyers who cosign one trade in a gathering. Each of the bench's desks signs for the buyer itself. A real buyer would sign one group for all its sellers, which is
fewer signatures and more hashes, but it takes a trip between the two desks that the bench has never counted.

## Our own batch equation is gone

[It paid](desk-signatures.md) where a key recurs within a batch, and a group has one signature for each key. Both builds ran at once on the same core, three times:

| Time with the library's batch, against ours | |
|---|---|
| A gathering of 40 | 0.99, 0.99, 0.97 |
| Of 200 | 0.97, 0.97, 0.97 |
| Of 660 | 0.96, 0.97, 0.99 |
| A backlog of 2,400 trades, each signed alone | 1.36, 1.46, 1.34 |

So a network whose desks all sign alone works off a backlog more slowly than before. We accept that, to be rid of curve arithmetic that nobody else has reviewed: a desk that is busy enough to cause a backlog can sign in groups.
