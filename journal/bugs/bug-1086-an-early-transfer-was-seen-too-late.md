# Bug 1086: a transfer that went on before its turn could change a later trade's time or room

**Found by** 24,000 seeds of the test of those transfers, and 500 tight days, once [more went on early](bug-1085-a-transfer-waited-for-tomorrows-trades.md). No release has it.

**How it showed.** The clock sees such a transfer only at the agenda's end. So a payment that needed its cash, beside a claim that the backlog had yet to raise, was not judged funded, and settled half a second later. And a side that matched early kept its sender's room, so that a later instruction was `too many open instructions`.

**Fix.** A transfer is left to the clock if a record time may raise claims on a cash position with due trades, or if another waiting instruction may need its other side's room.

**Tests.** Seed 2773 of `TestATransferThatGoesOnBeforeItsTurnChangesNoEnding`, and day 5000012 of `TestTheSameHoldsOnATightDay`.
