# Bug 427: nothing noticed a lost or stale `key.age`

**How it showed.** An independent model-run test of running and upgrading nodes found it. `bucket rotate` was cut short and run again, and the store carried out the first write last. The recovery key then opened nothing new, while every check passed. A lost `key.age` went unnoticed too.

**The cause.** No node read that object, or could tell what it should be.

**The fix.** The sealed settings hold its bytes. Archives compare the two each minute, and put the copy back once it has been wrong for a minute, which leaves a rotation time to finish. `bucket check` compares them too. Conditional writes would not have helped with a loss, and not every store has them.

**The cost.** A request a minute. In a bucket from an earlier build only a missing copy is noticed, until its next rotation.

`TestAStaleCopyOfTheKeyIsReplacedAndNeverTakenForTheNewest`, `TestTheLossOfAnyKindOfObjectIsFoundAndMended`.
