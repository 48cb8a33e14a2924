# Bare batches: don't send what nobody checks

*Superseded by [roles](roles.md): leaves now get no batches at all. A bare batch is now called unsigned, and serves relays that replay final blocks.*

**The problem.** On 2,000 validators a burst of 10,000 transfers a second waited up to 18 s. Relays were sending 23 to 28 MB/s each, and
heights ran late. Two rounds of tuning, fewer duplicates and evener feeds, had only brought that down from 20 s. Of the 142 bytes that each
validator received for a transfer, 96 were desks' signatures, and 1,870 of the 2,000 never looked at them: only relays check.

**What we did** (`4c43c35`). A batch holds the hash of its signatures, and they follow it. So it has one digest, signed or bare, and the bare
form is a prefix of the signed: a relay feeds its leaves from the same buffer. The outcome tree holds an instruction's body, without the signatures.

100 validators, 3,000 transfers a second, 30% of stake paused after 10 s; three runs of each, in turn, on 32 cores:

    tidewater workload --out load --validators 100 --duration 40s --fault-at 10s --scenario absence --means pause --seed 301
    tidewater bench --workload load --out out

| | Signed to everyone (`617e2a1`) | Bare to leaves (`4c43c35`) |
|---|---|---|
| A leaf receives, KB/s | 425, 426, 426 | 140, 140, 142 |
| The busiest relay sends, MB/s | 7.9, 7.9, 8.3 | 3.3, 2.9, 3.1 |
| A leaf's CPU, cores | 0.040, 0.033, 0.033 | 0.029, 0.029, 0.031 |
| A leaf's memory, MB | 57, 56, 57 | 48, 48, 48 |
| A leaf's disk at the end, MB | 22, 21, 21 | 9.8, 9.7, 9.8 |
| p99, s | 4.50, 4.58, 4.54 | 4.52, 4.52, 4.52 |

Where nothing is short, the wait doesn't change. The results on 2,000 validators (`docs/performance.md` at `c1b0bfa`) show what it does where something is.

**What it costs.**
- A receipt names who signed, and no longer holds their signatures. No verifier checked them: they can't be checked from the genesis file once a key is replaced.
- Signatures are kept only by the relays that checked them, which in any quorum hold a third of all stake.
- A leaf can't check what it proposes, nor hand it to a relay that lacks it. A feed could slip it a batch whose signatures don't exist, and cost it its
  iteration. So for the height before its turn a leaf takes its batches signed, and leaves out any that stay bare. That is two leaves a height at most.
  In emergency mode there is no notice, and it proposes on trust, among thirteen rivals.

**Considered and not built.**
- *Hashing each signature into its leaf*, so that a receipt could still show it. Leaves would need 32 bytes a transfer to build the tree, on top of 46.
- *Half-aggregating the signatures* would halve them between relays too, but needs a check of our own making, for a link that is not short.
- *Compressing the bodies.* An ISIN takes 13 of the 46 bytes. At 140 KB/s, bytes are no longer what a leaf pays for.

**What we had wrong.** We expected this to cure the stampede as well, since catching up moves the same bytes. The last of 800 voted after
69 s instead of 77. It had been short of CPU, not of bandwidth: see [stampede](stampede.md).

**What nearly went wrong.** Three things that were safe while an item's bytes were its name. A node skipped the check of an instruction that it had
seen before, and would have let the same body through with a forged signature. A batch that failed its check was condemned by digest, and anyone could have
had a sound one condemned by appending rubbish. And a relay's answer to catching up was measured before it was stripped, which looks like holding
back, for which the asker bans it. Each has a test.
