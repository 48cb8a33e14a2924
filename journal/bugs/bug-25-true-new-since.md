# Bug 25: a payment settled twice under a true `--new-since`

**Found by.** The review of the clients and the API.

**How it showed.** With blocks dated behind the desk's clock, a ref was forgotten while the horizon was still before `TIME`. A second run took it for new.

**Cause.** `TIME` is by the desk's clock, and the horizon by the chain's. Nothing kept a ref that was signed after `TIME` out of a block dated before it.

**Fix.** No ref is signed, with `--new-since` or without, until it has been shown to be unused up to the desk's present. Its block is then remembered until the horizon passes that moment. The promise is now about when refs were signed, which covers drafts. A gateway dates its first start by its own clock if the chain's time is behind.

The first fix missed that a gateway did not wait for a `TIME` that had yet to come, as the commands did. It sent a TxId before `TIME`, and a new gateway with the same flag sent it again. `Decide` now waits for both.

**Cost.** A new ref waits, and a command may time out with nothing sent, while the chain has stalled for over 30 s, its time is over 30 s behind the desk's clock, or the only archive is behind. Such an instruction used to be handed to the relays at once.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestARefMovesAssetsAtMostOnceHoweverItIsSent`, `TestEachRefHasOneAnswerHoweverItIsSent`, `TestACommandThatIsRunAgainMovesNothingWithOrWithoutACache`.
