# Bug 521: three tests failed on busy cores

**Found by** an independent model-run study of tests that fail now and then. In each, the test or the bench went by the clock where it should have waited for a condition.

| Test | Cause | Fix |
|---|---|---|
| `format1.test.ts` | It called validator 0, whose ledger node may start up to 10 s after the others | It waits until that node gives a final block |
| The trial `bad-upgrade` | The flawed build was taken away at 8 s, though it might not have executed a transfer yet | The downgrade waits for the first alarm. The trial still fails without one |
| `TestBenchChangesTheTable` | The bench gave three changes in a row 30 s in all | It gives up after 30 s in which no change has advanced |

A trial that fails now keeps its logs.

An independent model-run review found that both of the last two still demand the same, but allow more time for it.
