# Bug 430: one bit in `settings` made a sound bucket useless

**How it showed.** An independent model-run test of the operator's tools found it. Every command refused, and no archive could use the volumes.

**The cause.** Only `bucket init` wrote the object, and damage looks like a rotation.

**The fix.** A rotation changes `key.age` first. So an archive that finds that unchanged writes the settings again from its notes. With no archive left, `bucket recover` does, if the recovered key opens the newest volume and checkpoint.

**The cost.** If both objects are lost at once, nothing mends them.

`TestTheLossOfAnyKindOfObjectIsFoundAndMended`, `TestAStaleCopyOfTheKeyIsReplacedAndNeverTakenForTheNewest`.
