# Bug 1115: part of an envelope was sent again without a sending time

**Found by** playing the night on crowded cores, where 692 rows were never answered. It was never released.

**Cause.** When a relay rejects some of an envelope's open trades, the Go client sends those afresh, and a placeholder stands for each of the others. The message's sending time was the least of all, and a placeholder's is 0. A relay hangs up on such a message. The client then sent it to the next, and so kept losing all its links.

**Fix.** Placeholders don't count.

**Test.** `TestPartOfAnEnvelopeIsSentAfreshWithItsSendingTime`.
