# Bug 985: a former relay that restarted stayed below its last blocks, if those were a night's

**Found by** [a model-run review](../review-of-the-night.md), by reading. It was never released.

**Cause.** [Bug 749's fix](bug-749-a-return-replays-the-night.md) has opening leave a night's stored blocks to catching up. But only a relay catches up. An archive whose validator had ceased to be a relay in a night opened at its checkpoint, at every start. Its peers could still fetch the later blocks. But it gave no receipts for them, and would not have put them in its bucket.

**Fix.** A node that is no relay replays those blocks as it opens.

**Test.** `TestANodeThatIsNoRelayOpensAtItsLastBlockEvenInANight`.
