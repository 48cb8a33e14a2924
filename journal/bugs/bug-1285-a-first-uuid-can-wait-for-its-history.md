# Bug 1285: a client's first UUID for a member could wait over 10 s

No answer was wrong. On a full-size peak day, with 30% of stake dead, one row of 1.85 million waited 14.0 s.

**What the records show.**

- It was a step of a chain, with a UUID for its ref. A chain stays on one machine, so member 21's client sent it for member 8. It was that client's first step for member 8, so it had none of that member's keys.
- The ledger had begun to forget refs some 15 s before. So relays would turn such a row away until the client had read the keys, and signed again.
- The row entered a block 13.2 s after it was submitted. The receipt then came at once.
- Six of the seven chain steps that waited over 5.5 s had UUIDs, though only a third of the steps have them. Other clients' first steps for member 8 took 2.2 and 3.9 s.
- The same client's own rows were answered on time, at least until 113 s.

**What they don't.** That client was not traced, so the cause is **not proven**. Had the row been parked at a relay, `probe` would have sent it elsewhere after 7 s, two blocks too early to explain this. That leaves the read of the keys. Its code in the client is as at `2adf9fcb`.

We tried to reproduce it on 40 validators with 30% killed, with `refs_kept` at 16,384, and every step sent by its chain's first client. Of 992 inquiries, the median took 14 ms and the longest 171 ms. But histories were short there, and the cores idle.

**One way that it can happen.** `sources` asked one relay at a time, and gave each 2 s for a page. So five relays that acknowledge pings, and send no page, cost 10 s. They may be faulty, or busy: a relay reads old pages one at a time, and other clients were then reading the busiest member's million keys.

**Fix.** After each half second of silence the feed is opened at one more relay, up to eight at once. The first that begins to answer is read, and the others are closed. A busy relay's call keeps its place in the queue meanwhile. Five silent relays cost 2.5 s in place of 10. Since the cause of the 14 s is not proven, neither is its cure.

**Why the first byte wins, and not the first proven page.** On a narrow line several pages would share it, and all run out of time. The price is that a liar which begins to answer and then stops still costs 2 s. So does a relay that falls silent in the middle of a read.

**Elsewhere.** Every other question on the way to a receipt already adds a node each half second, and the TypeScript client's feeds add one every 0.64 s. `Books` still asks one relay at a time, but no transfer waits for it.

**Test.** `TestSilentFeedsDoNotMakeAFirstUnorderedRefLate`. With 5 silent feeds of 16, the transfer took 10.2 s.
