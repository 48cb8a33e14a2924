# Canaries: the last release as the second opinion

Ledger nodes that share a flaw vouch for each other, and [their wrong receipts stand](bad-upgrade.md). With `miscompute` on 60%, 1,492 of 2,961 outcomes were wrong.
A guard that checks invariants missed 192 of 233 faults that an unchanged build exposes. The manual only advised keeping the old build on most of the stake. Now the network does that itself.
[The manual](../docs/changing.md#installing-a-new-build) has the steps. The options below were weighed by argument, and only the chosen ones were built.

## What names a build

| Name | Why, or why not |
|---|---|
| A hash of the program | Exact. But a release has four programs that can run a node, `tidelab` is a fifth, and each firm's rebuild would need its own approval. |
| A hash of the source, embedded | The same everywhere, but adds megabytes to each program, and an edit to a test makes a new build. |
| The commit | The same everywhere, and readable. Test programs, worktrees, archives and modified trees have none. |
| **The commit if the tree is clean, and else a hash of the program** | Chosen. The hash is xxHash: a relay that wants to lie can give any name, and SHA-256 would add to every start. |

So the name doesn't cover the compiler, the platform, or `-overlay`. Independent rebuilds don't share a compiler's fault, and canaries should be of every platform.

## The builds that bring version 4 in

We first meant to list them in the genesis file and in the upgrade. The upgrade can't have them: release 0.2 must decode it to the same outcome, and the version may start days later.
So each node notes its own first build in version 4, and that counts until the operators list some. The same serves a founding, with no new field, whatever platforms the founders have.
The first amendment asks the relays for those names, and lists them. The validator keeps the note, so that a leaf has one: otherwise a bad build could go onto every leaf, and come in by a change of stakes.
What is left is a node that loses its disk before the first list. It takes any build for its first.

## A relay that is no canary

| With a build that is not approved, it could | |
|---|---|
| Refuse to start | That costs its whole vote, and it can't learn of an approval. |
| Run a kept copy of the old build as its ledger node | No slip could then stall the network. But the process that desks reach could write that copy, and an urgent fix would silently not run. |
| Withhold its ledger node's reports | No change to the validator, but it would fail at each of its turns to propose, and could never be ready for the change that approves it. |
| **Vote, and sign no Check or Execute** | Chosen. It counts again as soon as the build is approved. |

That still costs its ledger stake, so `build check` asks the running node before anything is stopped. One who skips it gets a condition of its own, and 503 from `/health`, which stops a rolling install that waits for health.

## Changes of the table

Refusing a change that takes the canaries to 30% would block a conviction, or the removal of a lost region. So the epoch keeps the operators' list, and takes from it what fits.
A relay that the next epoch would bar doesn't sign Ready, so a change can't start into a stall. The price is that it may wait for an ousted canary to roll back. Canaries with up to 20% survive the loss of 30%.

While two tables vote, only the new one decides. Asking both looked safer, and can stall for good: if a change approves B and withdraws A, only the canaries that run B are cleared by both.

## The trial and the replay

The ledger doesn't enforce the trial. That would take a second round of signatures for each release, and the same operators could sign "urgent" anyway. The command asks each canary for the chain's time for which it has agreed, and the amendment says if that was skipped.
In a stall no amendment takes effect, so a relay also accepts the signed draft from its own operator.

A relay has a day of blocks, but only minutes of checkpoints. It now keeps four older ones as hard links, and the replay works on hard links too, which it never writes through. So the node keeps running.
A replay of 300,000 transfers took 3.0 to 3.6 s in four runs, on one core of a crowded machine. At that rate a day at 3,000 a second takes about 45 minutes. Nobody has replayed a day.

## What it showed

Three programs were built from three commits. The bad one credits one unit too many when 777 are moved, so it passes the replay. The command is

    go test ./cmd/tidewater -run TestABadBuildIs -v -rollout.validators 24 -rollout.rate 300 -rollout.programs DIR

Blocks were 500 ms, on ten shared cores of a machine with a load of 40 to 150. The bad build was offered to every relay in turn, and went only onto the canaries, which all halted. Every transfer settled, and the receiver's position was what the receipts add up to.

| Relays, and canaries | Transfers a second | Bad build: transfers, p99, worst | Then a good build on all: the same |
|---|---|---|---|
| 11, with 27.3% | 200 | 4,142, 2.04 s, 2.13 s | 4,367, 0.68 s, 0.77 s |
| 24, with 29.2% | 300 | 7,382, 2.12 s, 2.27 s | 10,708, 1.34 s, 1.52 s |
| 24, with 29.2% | 300 | 10,869, 2.26 s, 2.37 s | 15,448, 1.60 s, 1.90 s |

The test then skips the check on every relay. The chain stalls, with no wrong receipt, and an urgent approval that is handed to the relays ends that.

Four validators of `76608ced` were given two different builds under load, and moved to version 4 by that release's own `upgrade`. Both counted as approved, and a third was refused.
One run of `breach` on 12 validators had no late row, and 3.3 s between blocks at most. There the next build is the same program, so it needs no approval.
