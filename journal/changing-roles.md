# Newcomers, new keys and new roles in a node that keeps running

*Its first section is superseded by [two-processes](two-processes.md): a ledger is now a process that is started and stopped.*

Consensus can [hand over](../docs/specification/protocol.md) to a new table. But a node was built around things that could never change: its index, its keys, its peers' keys, and whether it has a ledger.
Only the ways that we chose were built and measured. The others were set aside by argument.

## Changing roles

**Restarting the engine inside the process** would have been the least code. But every start draws a new nonce and sits out a few heights, and the validators that change roles
are those whose stake is changing. So consensus keeps running, and there is one state in the middle, a leaf with a ledger, which catch-up keeps level. Promotion and demotion pass through it in opposite directions.
It needed no new way to fetch anything.

The API is the exception. Its server is replaced, since the ledger is in dozens of its calls. Desks' connections end, but by then they have seen the handover in a receipt, and moved.
A newcomer does restart inside the process, once, when it learns its index. It has no stake then.

## Finding each other

Consensus fetches handovers over links, and a link needs both sides to know each other's key. A validator that slept while all relays replaced theirs has no links.

- **Letting anyone connect** gives strangers a way to the loop that carries votes.
- **Fetching from the desks' API** needs a second address, and relays' API ports need not be open to validators.
- **An introduction** on the peer port is one question and one answer, for keys that the chain has named. We chose that. Newcomers, sleepers, wiped disks and retired validators all use it, under one rule: ask for as long as you see no progress.

Seed 418 showed that asking is not enough: a sleeper woke when all the others had new keys and new addresses. They were calling it, and it refused them as strangers. A validator that sees no
progress now also asks whoever called last. At first we allowed that only with no peer at all, but in seed 1922 two sleepers found each other.

Its price is that a newcomer whose change is withdrawn is a stranger again, and can't be told so. Its status says that this may have happened.

## Keys

Writing the new key under a temporary name, and renaming it once it is in force, leaves a moment at which the disk and the chain disagree. So nothing is renamed: keys are numbered files,
and the node picks by what the table says.

## Measured

Forty validators on one busy machine took 3,000 transfers a second for a minute. All of them replaced their keys, then the order of the stakes was reversed, so that every relay became a leaf, and then it was put back.
This is one run of each.

| | p99 | Worst | Late |
|---|---|---|---|
| No change | 2.39 s | 2.65 s | 0 |
| Those three changes | 2.44 s | 2.66 s | 0 |

With 2,000 validators, a start took 8.5 ms for each handover on disk while it checked their signatures again. At 20 changes a day that would have been a minute after a year.
It now trusts its own checksummed files, and takes 0.9 ms. That still grows, to 6 s after such a year, and saving the latest epoch whole would end it.

## On 2,000 validators

With 100 validators, and in the simulator, half the stake changed hands through a 30% outage and no row was late. On 2,000, with 16 to each pair of cores, the same schedule made 14,175 late.
The third step promoted 35 leaves while exactly 70% of stake was left, so every certificate needed the slowest machine.

- **The new relays fetched 60 MB each at full speed,** most of it desks' signatures for old blocks, which nothing was waiting for. An archive now fetches those at 1 MiB a second.
- **Late quorums set off a flood.** After 400 ms a relay also sends its votes to the fallback collectors, which is meant for collectors that are faulty. Here nobody was faulty, but
  each leaf's vote became its own pairing check and dozens of packets. Relays' consensus traffic went from 60 to 900 KB/s, which kept them slow. They now gather for 50 ms, and not 10, while they use the fallback.

We also thought of falling back in two steps, and of stretching the 400 ms when the fallback didn't help. Both give faulty collectors more time, and the second is a heuristic to tame a heuristic.
With both repairs the worst wait was 6.36 s, and no row was late. We changed the two together, so we don't know each one's part. The simulated attacks' p99 stayed at 5.95 s.

In that second run, relays that returned took up to 26 s to vote, where a return needs about 3 s of processor. A relay held to a third of a core showed why: it spent over half its time
checking the signatures of blocks that were already final. The slower catching up went, the more of them consensus had time to ask the mempool for. With that stopped, the same relay fetched 8 MB of
batches and not 21. We have not played that schedule on 2,000 validators since.

## What the simulator found

`tidelab sim --changes` now has operators who change everything among the faults. About 5,000 seeds found five faults, which are in [bugs](bugs.md), and one more in the proofs of finality.
We had expected faults at the boundary. But two were old ones in saving votes, and showed only because tables became stranger than any that a genesis is drawn with, such as one with a single relay.

Seed 1431 showed a limit. The only archive with the first blocks was convicted while another was still fetching them. The blocks stayed on its disk, where nobody could reach them.
An archive that merely becomes a leaf now goes on serving history. One that retires at first did not, since losing its links is the point, and a rare seed went on failing.

| Option | Why not, or why |
|---|---|
| Have operators retire an archive only while another is whole | It hid the limit from the simulator. Anyone can bring a conviction, and it doesn't wait. |
| The retired archive serves desks | It no longer follows the chain, so it would honour a member's key after that was revoked. |
| It keeps its links, for history only | Every convicted validator could then hold a link to every relay, for ever. |
| **An archive that has failed to get a block calls the retired, who may only answer** | Chosen. While no history is missing, they are shut out as before. |

A newcomer whose change is withdrawn is a stranger again, and nobody tells it so. It used to go on serving desks from a ledger that stood still. A newcomer now serves none until its handover, before which no desk knows of it.

## A router for each role

With the ledger gone, a validator still turned its router from a leaf's into a relay's, and back. Each direction had its own code for moving votes across, and one had already lost some.

| Way | Why not, or why |
|---|---|
| Restart the process, or its engine | A start sits out until its nonce is in a block. All whom a change promotes hear of it at the same height, so with 30% away their absence would stall the chain until they fell back on their records. We did not build it. |
| One router that is a leaf's and a relay's at once | Every leaf would hold a relay's state, and every relay would have uplinks. |
| **A new router around the same core** | Chosen. A router has one role for life. The core remembers the validator's last 32 votes, which a leaf's router used to do, so a new one needs nothing from the old. |

The price is that a new relay greets every other relay once, as it does after a start, since it no longer knows which of them were its uplinks.

**Ratifying** had a branch for relays, which saved the block with the vote. Now everyone saves what it keeps of the block, which costs a leaf an outline in a sync that it makes anyway. What a validator keeps still depends on its role,
and so a relay still waits for a block's lists. To be rid of that too, the lists would have to be saved with Check. But Check is signed without waiting for the disk, so that would put one more sync into every height's longest path. We did not build it.
