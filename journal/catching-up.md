# Catching up

**The problem.** 800 validators return at once, eight to a core, and must be level within 60 s without
slowing the 1,200 that vote.

**What we did.** Nothing is queued at a server: it answers or says "busy", and the client goes elsewhere.
Clients pick leaves at random, so the crowd spreads without coordination, and those that are done serve the
rest. Blocks are listed with their proofs first, 16 at a time, and their batches fetched from several peers
while earlier blocks execute. Every block's own proof is verified, though the hash chain would do for safety,
because it is stored and later shown in receipts.

**Measured.** `BenchmarkStampede`, one run: eight validators, two with empty disks, return after 60 blocks of
6,000 transfers over two million positions. They *and* their twelve servers share one core, 160 ms apart, with
disks in memory. All were level after 16.6 s. They made 185 inquiries, 70 requests for checkpoint pieces and
484 for batches, 12 of those to relays. This leaves out start-up, real disks and a chain that moves meanwhile.

**Guessed, not measured:** the serving rates, and the costs that choose between blocks and a checkpoint.

**What we had wrong.** The choice first rested on what peers *say* they hold. A peer that claimed pruned blocks and
never sent them would have kept a validator from the checkpoint for ever. Now a failed attempt counts as
"gone" (`TestJumpsWhenBlocksAreClaimedButNeverSent`).
