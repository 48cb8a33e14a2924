# Bug 1431: two agents took each other's answers

**Found by** an independent model-run test of the connectors.

**How it showed.** With the same `--folders`, one agent filed the other's answer, and the other never woke.

**Cause.** Only the agent's own directory was locked.

**Fix.** The folders are locked too, and a second agent refuses them.

**Test.** `TestTwoAgentsCannotShareTheirFolders`.
