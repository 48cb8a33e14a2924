# Bug 23: a payment settled twice when the desk's own archive was behind

**Found by.** The review of the desks' and operators' commands, and the review of the clients and the API.

**How it showed.** A ref settled through other relays while the desk's archive was cut off. With the record of it lost, the gateway, `--draft`, `--sign-only` and `cosign` each signed it afresh.

**Cause.** The archive said truly that the ref was unused until it had stopped. Only plain commands kept the signing time below that.

**Fix.** `stamps.Decide` gives every signing time, for the commands and the gateway, and never one later than the ref has been shown to be unused until. The gateway now asks the nodes about each TxId, for the blocks that its own entries don't cover.
Four more ways to the same end were closed:

- A signing time that a cosigner or the other side had noted in a shared book was taken by the sender without asking.
- The advice for an instruction that was too old gave the present as `--stamp`, on the word of an archive that might be behind. It is now `--renew`, which asks.
- A gateway took no note of a ref that another machine used while its own message was on its way. It called its own `LATE`, which set the TxId free.
- A gateway took no note of refs that were used by anything but a trade in bonds.

**Cost.** The gateway makes one more query in each turn that has instructions, and keeps 60 bytes for each of the member's instructions, not only its trades. A line of the book may end in `unasked` or `postdated`. See also bugs [24](bug-24-once-drafted.md) and [25](bug-25-true-new-since.md).

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestATxIdThatAnotherMachineUsesWhileTheMessageIsOnItsWayIsNotSetFree`, `TestARefMovesAssetsAtMostOnceHoweverItIsSent`, `TestEachRefHasOneAnswerHoweverItIsSent`, `TestAForgottenRefGetsItsFirstAnswerFromAnArchiveThatIsNotTrusted`, `TestATxIdIsUsedOnceForEverAndTakesNoMemoryOnceItHasEnded`.

That test plays 25 sequences in the suite, and more with `go test ./cmd/tidewater -run AtMostOnceHowever -sequences 10000 -parallel 13 -timeout 30m`, which takes 14 minutes on three cores.
In those 10,000, 6,851 refs moved assets, and none twice. With a fix taken out, refs moved twice in 13 of 250 sequences for this bug, 2 of 250 for bug 24, 9 of 1,500 for bug 25, and 24 of 250 for bug 26.
So the suite's few are no guard against one of them coming back: each bug's own test is.
