# Bug 68: an honest relay was banned for a false transition, or for keys that cancel

**Found by.** The review of the limits that our documents admitted, and the review of consensus.

**How it showed.** A relay that had done nothing wrong was cut off for 7 s, in two ways.

**Cause.** A block's hash doesn't cover its transition. A relay that had missed a change took the transition of a ratified block on trust, and passed on a false one.
And a collector took a relay for a liar if its ballots after the first didn't verify as a sum. With two pairs of opposite keys, those can cancel out though each is right.

**Fix.** A transition that can't be checked is dropped, and the ratified block is kept without it. A block without its transition earns no ban, and is taken only by one who knows it to be ratified.
A relay is a liar only if its ballots fail both with and without the first, since they can't cancel both ways.

**Cost.** Protocol: a validated block that lacks its transition is dropped, where its sender was banned.

**Test.** `TestAFalseTransitionDoesNotFrameARelayThatLacksTheChange`, `TestTwoPairsOfKeysThatCancelDoNotFrameARelay`
