# One simulator, and each attack once

**The problem.** We had two simulators. One met liars at up to 2,000 validators, but drove consensus through its own copy of the engine, with stand-ins for the mempool, the ledger and catching up.
The other ran the real engine, and never met a liar. So every change to consensus had to be made twice, and no attack had been played against the real mempool from a seed. The bench had its
own attackers too, and six of their eleven behaviours were also written for the first simulator.

## The options

| | For | Against |
|---|---|---|
| Keep the stand-in for attacks | A seed takes 0.09 s of a core, against about 0.5 s | A second driver of consensus, of 1,600 lines. Its model of the mempool once hid 2 s of an attack |
| Give attackers a way into the engine | They could read its timeout and its progress, as the old ones did | Every change to consensus would reach them, and the bench's would still differ |
| **Put attackers on the wires** (chosen) | They need only the messages, and the questions that consensus asks its host. A real node has both | They must work out from what they hear what the old ones could look up |

An agent sits between an engine and its transport. In the simulator all agents are in one coalition, which shares keys and all that it hears. On the bench each process is a coalition of one.
A tactic is the same code in both. The outages that move (`follow-tickets`, `flicker` and the like) are no lies, and need the judge's view of the chain, so they stay in the simulator.

## What changed in the attacks

- Attackers go by the iteration timeout of the genesis, where the old ones read the stretched one.
- A censor asks its own mempool how little it can get away with, as the bench's did.
- Attackers have no member's key, so they fill their batches with instructions that they have overheard.
- A twin takes half of its original's connections. The old one received every message too, which no real network allows.
- A validator whose signing record was rolled back counts as faulty from then on. The old judge waited until it voted on that record.

The studies still measure consensus alone: their transfers go to honest relays, and count as confirmed once half of those have them final.

## What shows that nothing was lost

38 mutants named the stand-in among their killers. Tests of the overlay and of the signing rules kill 33 of those, and the whole engine's simulator kills the other five. Each of the stand-in's
regression tests now runs on whole engines. With a signing rule left out (`tidelab sim --without lock`), the judge still finds what the rule is there to prevent, for each of the three.

The judge needed one thing more than we had guessed. It counted a vote once it was free to leave. But a relay may save a certificate with its own vote in it, lose power, and show that certificate in its next life.
Two seeds of the first 400 then failed for a seal of a block that, to the judge, had never been ratified. It now counts what survives in the signing record.

## 20,000 seeds

At `9b37551`, seeds 2,400,000 to 2,419,999 broke no promise. All had liars and lost disks; 5,000 also changed the table (`--changes`), and 3,000 forgot refs (`--forgetful`).
An earlier 20,000 had found two bugs, which are in [bugs](bugs.md).
