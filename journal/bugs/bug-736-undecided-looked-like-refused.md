# Bug 736: "undecided" had the exit status of a refusal

**How it showed.** In a stall, `transfer --json` exited with 1, as for a refusal, and printed nothing. A script would pay again under a new ref.

**Fix.** Status 3 and JSON, from one place for all commands that send. We first meant to keep 1 for "nothing was sent". But any run may be the repeat of one that did send, so a command that reaches no node gives 3 too. So does one that has settled and can't save its receipt.

**Cost.** A relay's rejection has no proof, so a wrong key gives 3 until it is mended or the ref is voided.

**Test.** `TestWithoutAnAnswerEverySendingCommandSaysUndecided`, `TestOnlyARefusalOrBadInputFailsPlainly`.
