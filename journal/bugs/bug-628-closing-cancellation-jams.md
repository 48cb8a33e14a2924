# Bug 628: a closing leg's cancellation jams in version 2

An independent model-run test of the gateway's fixes found it. Nodes in version 2 turned it away for ever, the hold behind it was never sent, and the leg settled. In version 3, one that came before the opening got `NRGN`.

**Cause.** With the fix of bug 578 the gateway named the leg in any version, and had no answer for the wrong leg of an open repo.

**Fix.** In version 2 it leaves the leg out, and sends the cancellation only if the nodes say that the repo has opened. A first try went by the gateway's entry, and a second test showed that this lags. One that is too early gets `Dnd`.

**Cost.** None.

**Test.** `TestInVersion2AClosingLegsCancellationIsSentAndKeepsNoHoldWaiting`, `TestAClosingLegsCancellationLeavesARepoThatHasYetToOpenAndSaysSo`.
