# Bug 830: the gateway dropped an `AFTE` that the ledger would refuse

**How it showed.** An instruction `AFTE` a trade that had settled long before went ahead without its link, and no reply said so. The same link from a command is refused.

**Fix.** The gateway applies the ledger's rule as the message comes: the link is met within 10 s of the settlement, and is rejected after that. The `TxId` stays free. This takes back a part of [bug 454](bug-454-good-instructions-are-rejected.md)'s fix.

**What failed.** We first left every timely link for the ledger to judge. Then 6 of 2,500 random sequences settled a trade that was to wait: an instruction was held up on its way, was refused for its link, and so freed the trade that it was `WITH`. Judging when the gateway got round to the message left 3 of 4,000. So it goes by when the message came.

**Cost.** A rejected instruction binds nothing, so a trade that it was `WITH`, and that names none, settles alone. Whether a link is late depends on when it is sent, so the slow run of the test of random sequences leaves out links that are met.

**Test.** `TestALinkThatComesTooLateIsRefusedAndLeavesItsTxIdFree`.
