# Bug 170: a trade that was first sent days after its give-up time settled

**Mended** by [the settlement clock](../settlement-clock.md). The ledger itself now lapses what enters after its give-up time. Its case is [a script](../../internal/ledger/testdata/scripts/bug-170). What follows is from before that.

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** On a healthy chain, `transfer --give-up` was first sent two days after that date, and settled. So did `submit`, `coupon` and `deliver`. A desk that sent a lost payment again, to get a definite answer, made the payment that it had given up on.

**Cause.** A trade always gets its first try, however late it enters, and the commands gave each run a new expiry. [Bug 37's fix](bug-37-settled-after-its-expiry.md) held such a trade back until the chain's time had passed, and its documents wrongly said that it then could not settle.

**Fix.** The commands let an instruction expire at its give-up time, if that is the sooner. The ledger's rule is unchanged: it has always been [promised](../../docs/specification/promises.md), and the bench's rows rely on it. A program that uses a client chooses its own expiry, so it still gets the one try unless it does the same. The documents now say that.

**Cost.** A trade that a command sends just before its give-up time, and that a stall delays, is `expired` where it got one try.

**Rerun.** All five forms of the tester got `expired`.

**Test.** `TestATradeThatIsFirstSentAfterItsGiveUpDoesNotSettle`

**Later.** Documenting the trap was not enough: a program still fell into it. The Go client now lowers the expiry of whatever it signs, and won't send a copy that was signed elsewhere and could still settle after its give-up time (`TestNoClientLetsATradeSettleAfterItsGiveUpTime`).
