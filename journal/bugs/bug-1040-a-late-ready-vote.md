# Bug 1040: a change never started if a new relay's Ready vote was always late

**Found by** seed 280110041 of `tidelab sim --changes --rivals --grey --forgetful --cosigner-refs`.

**How it showed.** A change of stakes waited for good, although everybody signed Ready after every seal. Blocks went on, and no answer was wrong.

**Cause.** A collector reports its sum 400 ms after the first Ready vote, and the new relay was further away than that. Its vote woke nobody, so the whole sum came only with the next pair of heights. By the next proposal a newer sum had replaced that, and again lacked the late vote. Since [bug 681](bug-681-slow-new-relays.md), a change waits for that vote without limit.

**Fix.** A late vote has the sum reported again. And of two sums that are both fresh, a proposer takes the larger.

**Test.** `TestAChangeStartsThoughItsNewRelaysReadyVotesAreAlwaysLate` fails without either half.
