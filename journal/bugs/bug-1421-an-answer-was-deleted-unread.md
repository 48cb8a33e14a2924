# Bug 1421: the agent deleted a final answer unread

**Found by** an independent model-run test of the connectors.

**How it showed.** A payment system wrote `PDNG` and then `ACSC` under one name. Of 800 paid locks, 141 stayed locked for good.

**Cause.** The agent read every file, synced the answers, and then removed each file by its name, which another had taken meanwhile.

**Fix.** It first renames the file to a name of its own, and removes it only if it has the bytes that were read. Otherwise the next round reads it. That costs a second read.

**Test.** `TestAnAnswerThatTakesAnothersNameIsRead`.
