# Bug 897: `void` saved no receipt before version 4

**Found by** a [model-run review](../review-of-cosigners.md), on real processes.

**How it showed.** In version 3, and for a day after it, every `void` fails, since a cosigned draft of that ref might settle. It also dropped `--receipt`, so a desk that had forced an answer for its own ref got no proof.

**Fix.** The receipt is saved whatever the verdict. The status stays 1, and nothing is printed that a script could take for success.

**Test.** `TestVoidFailsWhileAnOlderCosignatureCouldSettle`.
