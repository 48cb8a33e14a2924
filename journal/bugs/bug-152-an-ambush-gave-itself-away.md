# Bug 152: the lab's equivocators gave their own fork away

**Found by.** The test suite.

**How it showed.** `TestFourEquivocatorsOfTenReplaceABlockAndAreFoundOut` failed in a run of the whole suite, and in 4 of 24 runs on busy cores. Every node had halted, but no honest one had reported the second twin.

**Cause.** An equivocator runs an honest engine, which sees both twins sealed first. Since [bug 8's fix](bug-8-old-disks-forked-the-chain.md) that engine sends everyone the proof, and so could halt the slower side in time.

**Fix.** During an ambush equivocators keep that proof to themselves, which makes the attack stronger. The test is unchanged, and then passed 32 of 32 runs on those cores.

**Test.** `TestFourEquivocatorsOfTenReplaceABlockAndAreFoundOut`
