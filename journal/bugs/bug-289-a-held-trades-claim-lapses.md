# Bug 289: a limited user's hold of a trade lets its firm's claim lapse

**Symptom.** On a devnet, a user with limits held a repo's closing leg, which needs no approval. A record date passed. The claim of EUR 20 that its firm was owed started on hold, and lapsed 60 business days later. `tidewater trades` listed it as "you to release" meanwhile.

**Cause.** Such a user needs approval to hold a claim, since one that stayed held lapsed. But a claim also inherits its trade's holds, and releasing the trade doesn't release it.

**Fix.** A claim never lapses, like a closing leg. The price is that one above par keeps its room until it is released or both sides cancel it. A trade has at most four.
We could instead have had a claim inherit only its payer's hold. But the payer could then still wait a debt out, even the two claims that close a repo in cash.

**Test.** The last case of the script `claims`.
