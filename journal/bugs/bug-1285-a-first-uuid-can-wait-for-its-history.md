# Bug 1285: a client's first UUID for a member can wait over 10 s

**Open.** No answer is wrong. On a full-size peak day, with 30% of stake dead, one row of 1.85 million waited 14.0 s.

**What the records show.**

- It was a step of a chain, with a UUID for its ref. A chain stays on one machine, so member 21's client sent it for member 8. It was that client's first step for member 8, so it had none of that member's keys.
- The ledger had begun to forget refs some 15 s before. So relays would turn such a row away until the client had read the keys, and signed again.
- The row entered a block 13.2 s after it was submitted. The receipt then came at once.
- Six of the seven chain steps that waited over 5.5 s had UUIDs, though only a third of the steps have them. Other clients' first steps for member 8 took 2.2 and 3.9 s.
- The same client's own rows were answered on time, at least until 113 s.

**What they don't.** That client was not traced, so the cause is **not proven**. Had the row been parked at a relay, `probe` would have sent it elsewhere after 7 s, two blocks too early to explain this. That leaves the read of the keys. Its code in the client is as at `2adf9fcb`.

We tried to reproduce it on 40 validators with 30% killed, with `refs_kept` at 16,384, and every step sent by its chain's first client. Of 992 inquiries, the median took 14 ms and the longest 171 ms. But histories were short there, and the cores idle.

**One way that it can happen.** `sources` asks one relay at a time, and gives each 2 s for a page. So five relays that acknowledge pings, and send no page, cost 10 s. They may be faulty, or busy: a relay reads old pages one at a time, and other clients were then reading the busiest member's million keys.

**A design,** not built. After `queryStagger` without a first page, open the feed at one more relay, and keep whichever sends a proven page first. Five silent relays would cost 2.5 s. Bound the open feeds, since each costs a relay a read of its disk. The bench should also keep every client's events for a row that is late, and those should include inquiries.

**Test.** `TestSilentFeedsDoNotMakeAFirstUnorderedRefLate` is expected to fail: with 5 silent feeds of 16, the transfer takes 10.2 s.
