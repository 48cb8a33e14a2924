# Two lanes for each relay

**The problem.** The mempool rationed whatever anyone passed on, and so had to guess whose fault a copy was. It had twelve limits (claims, doubles, ranks, tiers, waste, trust, tabs, quotas, odds and more) in 5,900 lines, and bugs 110, 113, 122, 139 and 212 were each a hole between two of them.
It also sent every small cut and announcement to every relay, and on 2,000 validators a first peak day collapsed in a storm of repacked batches. That mempool is at `96af0dd7`.

## The design that we began with, and what we kept

The plan was a chain of batches for each relay, with credit that every block shares out by members' last use, and blocks that list the chains' tips. Only its first idea was built. The rest fell to argument, and none of it was run.

| Planned | Built | Why |
|---|---|---|
| Members address envelopes to one relay | The same, by [the dispatch](signing-time.md#the-dispatch) | Without it no rule can tell who copied whom. We looked for one, and each let a liar frame an honest relay by being first |
| Credit follows use, and Check verifies it | Fixed credit, far more than a block in all, which no block's validity depends on | Credit that follows use comes a block or two late. The plan's own model held back up to 3.7% of rows, and a peak or a drop is just when it would. The target is a p99 |
| One lane | An express lane and a bulk lane | In one queue a quiet member waits behind a flood. And something must take envelopes from callers with no key |
| Chains of hashes, and proofs of forks | Slots, which any signed batch fills | An honest relay signs one batch for a slot, so it loses nothing. A liar gains nothing by forking, so there is nothing to prove, and a relay needs no counter on disk |
| Blocks list tips | They still list digests | The store, catching up and observers stay as they are. The price is a candidate of about 30 KB in place of 10 |
| Batches lapse after three blocks | After 16 | To lapse is to be sent again, and a backlog must make no extra work |
| Keep the forwarders | A grid, which merges | Packets, and not bytes, fill the small machines |

**The grid.** All of a group choose the same forwarders and cut together, so one message carries a whole group's batches. Forwarders no longer take turns: after a drop, each turn would find new ones that are away.
Nothing goes to the proposer directly either, so it names only what has had time to reach the voters too.

## What it gave

One run each. The peak day on the standard deployment, on the same machines and with the same clients. The lanes played second, when the machines' memory was warm.

| | Before, `593810e9` | Lanes |
|---|---|---|
| p99 around the worst fault | 5.26 s | 4.49 s |
| A row's age when its block opens, at p99 | 2.5 to 2.6 s | 2.15 s, and 2.4 after the thaw |
| A ledger node sends, for a load of about 1.6 MB/s | 2.63 MB/s | 2.34 MB/s |
| A ledger node takes | 0.281 core | 0.279 core |
| Heights in emergency mode, of 165 | 17 | 27 |
| Lines, and methods of `Pool` | 5,900 and 240 | 4,400 and 90 |

The floor for the age is the interval and one trip, about 2.1 s. We don't know why more heights went to emergency mode: an absent first proposer is the usual cause, and the draws differ.
The gain by each part was not measured on real machines. In `tidelab sim play`, with 75 relays, a relay's packets fell from 179 a second to 95, and signatures checked rose from 1,090 to 1,540.
In the package's own model 200 busy relays send 108 messages a second each, and request nothing.

All 73 strategies of `tidelab sim attacks`, one seed each on 40 equal stakes, kept transfers waiting for 6.65 s at worst.
The four older workloads ran on 36 real validators at a tenth of their rates, with no late row. `blackout` once resumed in 5.7 s where 5 are promised, while tests shared its five cores. Squeezed into 100 s, and nearly alone, it kept that promise. Whole, and alone on those cores, it confirmed again 3.5 s after the restart, where the crowded run took 10.4 s.
A ledger node now checks again, after a restart, the batches of a block that it had ratified, which may add to that time.

**After the full-size run** a thawed relay was found to check seconds of stale batches, to look for missing ones twenty times a second while it caught up, and to be a forwarder again at once. All three are mended, and none has been measured.
Batchers' signatures took 4% of a ledger node then. They are now [checked together](capacity.md).

## What we had wrong

- **The first member of each group was every batcher's first choice in one group.** Groups are dealt by stake, so an outage of the largest relays took all of that group's forwarders at once, and none was left to stand in.
- **A relay with one batch that nobody would take refused everything,** and so did a relay that held a quorum alone. It now takes silence, or two late cuts, for being cut off.
- **Forks are free for the judge, but not for the voters,** who must fetch the proposer's versions. With 30% forking, transfers waited 9.5 s, and 15 s with a list of 64. A first request to the proposer, for as much as it can send to all, made that 6.8 s.
- **Weights did nothing at first.** Each relay saw the window as free at the same moment, and then as full, so all members got the same. Counting each member's load in all lanes, and reckoning with 16 queues like one's own, mended that.
- **We took unacknowledged batches to be enough against full links,** and removed the pace with its tests. But a relay that came unstuck took its desks' whole backlog at once, and relays asked for what was still in the queues.
  The pace is back, in under 80 lines, and again acts only on the kernel's word. The table is from the package's model, with three times as much offered as the links carry, for 80 s. It has not been run on real links.

  | Ordered in the last 40 s, as a share of what the links carry | No pace | Pace |
  |---|---|---|
  | 10 relays, each short of bandwidth | nothing | 89 to 95% |
  | 10 relays on one full link | nothing, or one block after 48 s | 95 to 98% |
  | Relays that use forwarders, each short of bandwidth | nothing, of 36 | 59%, of 30 |

## What it costs

- A bulk envelope has one more signature, and each batch one. In an express lane the dispatch is left off.
- A caller with no key gets only the express lanes. An observer was such a caller, so its dispatches now carry its permit.
- With members' keys, faulty proposers can hold a busy member to its part of the express lanes. The old rule gave it a third of what the block gave others.
- Announcing every batch after a second would nearly double the packets. So while many relays are busy, faulty forwarders can cost a transfer 1.7 s more.
- Replays in express lanes get into blocks, up to half of a block if every relay is faulty. The old proposers left them out.
- Waiting batches are not read back after a restart.
