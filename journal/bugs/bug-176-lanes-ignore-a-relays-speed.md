# Bug 176: replays within their lanes can take all of a slow relay's time

**Found by.** A developer, who traced the late rows of `siege` and of plain `replay` on crowded machines.

**How it showed.** With 14 real validators on 6 cores, each honest relay checked 0.7 to 0.9 MB of replays a second for as long as the attack lasted. That is as much as all the desks' load, with a member's flood. Every one of those batches was within its lane.
In the simulator, 14 equal validators on 3 cores carry 3,000 rows a second and two bursts with 62% of their time. When 29% of stake played `replay` and then `stuff`, as in `siege`, thousands of rows had no answer.

**Cause.** The lanes of [bug 74](bug-74-replays-collapse-the-chain.md)'s fix added up to a block in each interval, whatever the receiver's speed. A relay that can check a third of that had nothing left.

**Fix.** All lanes together carry at most half of what the relay can check and execute, by the measurement that already sizes its [window](../../docs/specification/network.md#overload). So replays from a third of stake get a sixth of its time.

    tidelab workload --out W --validators 14 --stake equal --seed SEED --duration 46s --rate 3000 --accounts 20000 --bonds 500
    # with scripts/promises/schedule.py: the first two attacks and the first two bursts of siege
    tidelab sim play --workload W --computers 1 --cores 3 --slowness 1 --tunnelled=false --until 60s

| Late rows of 228,000, and the worst wait | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 93,505, and 18,656 unanswered | 82,302, and 27,697 unanswered | 69,882, and 16,931 unanswered |
| With lanes that carry all of the relay's speed | 0, 7.9 s | 1,539, 10.6 s | 12,023, 13.0 s |
| **Half of it** | 0, 7.3 s | 0, 9.6 s | **4,778, 12.6 s** |

With no attack, seed 1 takes 5.0 s. The attackers' own work shares those cores, which are then full in the bursts. What they still cost is [bug 110](bug-110-false-bundles-are-read.md).

**Had the fixes for bugs 110 and 140 made `siege` slower?** Three real runs had waited 6.6, 9.3 and 12.2 s, each at a later commit. The simulator plays no floods, but has no noise either, and shows the opposite where cores are short.

| The case above, with seed 1 | 4 cores | 8 cores |
|---|---|---|
| `c9745ea0`, with no lanes | 41,301 unanswered | 2,915 late, 11.3 s |
| `2993f4b5`, with no stops and no tabs | 161,680 unanswered | 3.7 s |
| With those, and before this fix | 5.5 s | 4.8 s |

So they cost a second where cores are plenty. The slowest rows that we followed had gone first to an attacker's relay, which the others now leave unread.

Real runs on a shared machine can't tell such differences apart, since the same program does very differently when the other cores are busy. Each figure is one run, with 14 validators.

| Late rows, and the worst wait | The other cores | Before | Now |
|---|---|---|---|
| No attack, on 4 cores | quiet | 0, 3.2 s | |
| `replay` | quiet | 0, 8.9 s | |
| No attack | busy | | 0, 4.5 s |
| `replay` | busy | 128,882, 38 s | **70,277, 22 s** |
| The same again | busy | 128,110, 43 s | **11,589, 17 s** |
| The first 50 s of `siege`, with its flood, on 6 cores | busy | 52,188, 17 s | **32,760, 14 s** |

Bug 74's simulated case, with 24 relays, has no late row, and 6.1 s at worst.

**Cost.** An honest relay that an attacker makes look wasteful has a narrower lane at a slow relay. It judges its lane by its own speed, so a slower relay may drop some of its copies, and then can't hold those against a censor.
A relay that has just started guesses that it is slow, until it has timed its first checks.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestRelaysThatReplayFillOnlyTheirExpressLanes`.
