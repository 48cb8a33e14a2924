# Bug 154: a twin that had settled was called another instruction, once its ref had been used again

**Found by.** A tester of the fixes for bugs 123 and 129, on real processes.

**How it showed.** A standby settled a draft's twin. After the window, other terms used the ref. The draft then got `it never was; but another instruction used its ref`, with the height of the twin.

**Cause.** Nodes show a ref's latest use, and the commands took that for its only one.

**Fix.** The archive's rejection names the height of the first use. If the use that is shown has other terms and another height, the command says that the instruction may have settled with another stamp, and names both heights.

**Cost.** The desk must look in its statement, since it does not get the twin's receipt. It may get the same cautious answer if the ref's only use was open for some blocks.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestEachRefHasOneAnswerHoweverItIsSent`, `TestOtherTermsAreToldWhatBecameOfTheFirst`.
