# Bug 24: a payment settled twice if its ref was once drafted on that machine

**Found by.** The review of the desks' and operators' commands.

**How it showed.** One machine wrote a draft, and another sent the transfer. Once the ledger had forgotten that, the plain command on the first machine settled it again. So would the draft itself.

**Cause.** A draft was postdated by a day, though its ref had been shown to be unused only until the present. And a ref in the book was never looked up.

**Fix.** A draft's signing time obeys the same rule as any other. Asking again before sending would not have been enough: whoever holds a signed draft can send it, with no key and no question, and the ledger can't know of a use that it has forgotten.
`--postdate` still dates a draft ahead, on the sender's word that the ref is sent in no other way meanwhile. The book marks such a signing time, and the nodes are asked again whenever it is taken from there.

The first fix missed two ways to a postdated copy without the sender's word. `--postdate` silently replaced an ordinary signing time in the book, though a copy with that time might still get in: it now takes `--renew` as well. And the word for one draft was taken to cover the next. `cosign` also told the sender to add `--anew`, which asks no node, where `--renew` does.

The second missed two runs with `--renew` at once, of which one postdates. Each replaced what the other had just put in the book, so both copies could settle. A renewal now replaces only the signing time that it had read.

**Cost.** Without `--postdate`, a draft may be too old after the window, which is ten minutes on a busy network. It was good for a day. The command says by when to submit it. A desk that gives `--postdate`, `--stamp` or `--anew` and breaks its word can still pay twice. To need no word, the ledger would have to reserve a ref when it is drafted.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestARefMovesAssetsAtMostOnceHoweverItIsSent`, `TestEachRefHasOneAnswerHoweverItIsSent`, `TestADraftWithALongLifeGetsItsFirstReceipt`, `TestAReservedCopyOutlastsTheLedgersMemory`.
