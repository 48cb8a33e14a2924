# Bug 531: `void` gave status 0 for a repo that had opened

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** A repo had opened, and both sides had cancelled its closing leg. `void` of its ref gave status 0, which says that it is safe to instruct anew.

**Cause.** A closing leg's totals start at zero, so `cancelled` with no total looked like a trade that had moved nothing.

**Fix.** `void` fails for any receipt of a closing leg, and says that the repo has opened.

**Cost.** Nothing.

**Test.** `TestVoidFailsForARepoThatHasOpened`.
