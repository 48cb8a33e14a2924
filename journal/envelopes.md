# Envelopes that travel whole

**The problem.** At `6bec8f30` the standard deployment stopped at 20,700 transfers a second. Members already signed [groups](groups.md), but each instruction carried its own path. So every place had an entry for each
instruction, and relays packed paths into batches and unpacked them again. A block held 42,000 transfers however they were signed. The target was 6 µs of a ledger node for a transfer, against 15 to 41.

**We missed it.** What every node must do takes about 13 µs at 40,000 a second, on a slower processor than the target was set on, and with harder traffic. The mempool's part has all but gone, and the rest is flat.
All figures here are from 5 cores of a busy Intel Xeon VM. They are single runs, and like runs differ by 10%.

## The format

| Question | Chosen | Not chosen |
|---|---|---|
| What is in an envelope? | Whole bodies, which are then slices of the batch from the socket to the leaf | Writing the signer once saves 9 bytes in 71, but every node must then build each body |
| How do cosigners sign? | As the sender does: once, over a tree of the bodies that name them. Half of DvP cosigned costs 0.14 signatures a transfer | A cosignature in each item computes to 0.27. Sorting by cosigner would lose the desk's order. One aggregated signature needs rounds between members' HSMs |
| An instruction signed alone? | A signer that one body names signs it alone. So such an instruction is an envelope of one, and an offline cosignature fits in a large one | A second path through the code |
| What does a leaf cover? | The body, with its signers | Only terms and expiry, as groups did. A cosigner could then change its time, and make any number of new envelopes at the sender's expense |
| The tree of outcomes? | It stays flat, with one proof for many leaves. An envelope's are neighbours anyway | A subtree for each envelope changes every verifier, and does nothing for the first side of a matched trade, whose ending lies in a stranger's envelope |
| Addresses and dispatches? | Not built, since only lanes with credit need them | |

The mempool keeps its rules, and applies them to envelopes. One is a replay only if all of it is answered, so a fresh one costs one look at the ledger. A copy is known by its bytes, so instructions that are sealed again take room twice.

## Load, and the guards against floods

Counting bytes alone would let a block of 24 MiB hold 200,000 signatures, or a million short payments. So load follows time. `BenchmarkFullBlock` gave these, beside a million waiting trades:

| | Plain | Waiting | Dated | Unmatched | Matched, waiting | `HOLD` | `CANCEL` | `OPEN` |
|---|---|---|---|---|---|---|---|---|
| µs to execute | 2.8 | 9.5 | 4.9 | 3.9 | 5.9 | 7.7 | 6.5 | 2.3 |

Hence 48 bytes for a plain transfer, 160 for those others, and five times its size for a signature. Kinds that we didn't time get 1,200, so a block holds about as many as before.
A transfer signed alone then counts four times as much as it did. We made blocks and batches four times as large, so for such traffic every limit stays where it was.

- Tabs counted bytes, and at first let four times as many replays wait for a check. They now count load, and junk counts as if it were all signatures.
- **The price:** with large envelopes a liar can have about twice the bytes read in vain, and with large bodies four times. The processor time that it wastes is about the same.
- A relay reckoned that every batcher was taking as much as itself. With 200 simulated relays and the load of 45,000 a second, refusals came to 46% of the bytes though blocks had room, and the worst wait for a block was 2.58 s.
  Reckoning with 64 while the window is under half full gave 15% and 2.08 s. A flood at every relay then left 110 MB waiting in place of 92, and delayed nobody else either way.

## Where the time goes

Four validators, 10,000 a second, a million accounts, and a client for each of 180 members. Half of the transfers are DvP. Each node is an archive, and has a quarter of the desks.

| µs a transfer | `6bec8f30`, cosigned | Cosigned | Half matched | All matched |
|---|---|---|---|---|
| Ed25519 | 10.1 | 8.0 | 6.4 | 3.1 |
| Parsing and hashing envelopes; mempool | 4.1 | 2.7 | 3.2 | 3.5 |
| Execution, trades, refs | | 3.5 | 5.8 | 7.7 |
| Outcomes, histories, indexes | | 1.3 | 2.4 | 3.0 |
| Garbage collection, scheduler, disk, peers | | 2.9 | 3.7 | 3.9 |
| The API | | 8.9 | 11.2 | 12.2 |
| **The whole process, by the kernel** | **40.7** | **28.6** | **34.2** | **35.0** |

The last column less the second shows that a matched pair costs 13 µs more than a cosigned DvP. That DvP costs at least the mean, so the ratio is under 1.5.

`BenchmarkRecorded` replays a run at 40,000 a second, half matched, without the API or the network. A transfer is then 1.25 instructions, 0.14 signatures and 97 bytes.

| µs a transfer | Measured | Floor here | The floor is |
|---|---|---|---|
| Signatures | 2.8 | 1.7 | A square root (5.4 µs) and about 35 additions for each |
| Opening envelopes | 1.7 | 0.8 | One parse, and 7 blocks of SHA-256 at 70 ns |
| Execution, outcomes, histories | 7.1 | 2.0 | 11 blocks of SHA-256, and a prototype's flat tables, which had few of the rules |
| Store, checkpoints, books | 1.3 | 0.3 | Writing the bytes |
| **All** | **13** | **about 5** | |

The floors are computed. The earlier floor of 0.8 µs had no cosigners, refs or histories, and a processor that hashes and verifies 1.6 times as fast. **What is left is mostly the ledger's tables, and then cosigning.**

## Each change by itself

| Change | Gain |
|---|---|
| One entry for each envelope in the mempool | Its own bookkeeping is 0.3 µs |
| One term for each key in a joint check | 2.52 to 2.27 µs an instruction, in checks of 160 signatures. We had expected a third: the square root is untouched, and small checks repeat few keys |
| A busy relay gathers checks for 25 ms | Not measured alone. Ed25519 went from 7.1 to 6.4 µs, between runs that differed in their nodes too |
| Parsing and hashing on a second core | Results come in 4.3 µs an instruction in place of 5.7 to 6.0, for about 5% more processor time |
| Up to 256 MB more garbage under load | Collection took 4.4 µs before and 2.1 after, but each node had half the desks in the second run |
| An archive indexes the keys that execution made | 0.8 to 0.4 µs, and 490 bytes of garbage less |
| Salts from AES; varints without a loop | Within the noise |
| *Huge pages for the whole heap* | 4%, twice. Not kept: Go has no supported way to ask for them |
| *Profile-guided builds* | None, twice. Not kept |

We did not try hashing many blocks at once. The one library for it has no room for our prefix byte, and all SHA-256 is 2.2 µs.

## A full block's two seconds, and overload

**A block is executed between two rounds of votes.** The closing block needs its results, and the next block can't be checked before that. In the simulator, with 8 two-core relays at 40,000 a second, waiting for Execute votes took 0.6 to 1.05 s of
the 1.0 to 1.4 s from a proposal to its finality. So a larger block raises the rate only towards what one core executes, which is why parsing and hashing have left that core.
One block of 13 went to emergency mode there, the first after the start. We could not repeat the standard deployment's one in two, which probably needs its shared cores.

Offering more used to settle less because relays parsed and looked up every instruction that they refused, and again each time that it was resent. A refusal now costs a walk over an envelope's lengths. That cause is argued from the code.
Six slow simulated relays answered 10,700 a second when offered 16,000, and 11,500 when offered 40,000.

## The collapse on real machines

The first peak day on the standard deployment, with 256 relays, collapsed when 30% restarted: 225 settled a second, while single ledger nodes sent 60 to 87 MB/s for a load of 1.5. No simulation had shown it.
We had scaled the limits in load, and overlooked three that then meant many more bytes.

- **Repacking.** The block's list kept its 1,024 places, which 256 relays fill in three seconds. A block of those was under half full, and so thin. Every proposer of a slow height then repacked the whole backlog, and all relays fetched it again.
  With 1,500 waiting batches a proposer sent 98% of their bytes again. It now repacks only the smallest, and sends under a tenth.
- **Repeated requests were counted, not weighed.** With no answer for 5 s, 30 large batches were requested 300 times, and now 157.
- **Answers could take 64 MiB/s,** which is all that a small VM has, and shared a queue with the bundles whose lateness caused the requests. They now have 16, and a queue of their own.

With all three mended, the same day had no storm, though waits were still 9 to 15 s while the returning nodes caught up. We had no time to run each alone. Blocks of 8 MiB also ended it, but settled only 11,000 a second.
