# Bug 1572: `void` and `status` took a ref's other Unicode form

**Found by** an independent model-run test of the fixes to the desk's commands.

**How it showed.** A payment settled under `Café-1`. With é decomposed, `status` said `unknown` and `void` succeeded, so the desk paid again.

**Cause.** The fix of bug 1462 checked only the refs under which something is signed. Its way out was `--exact-refs`, which every desk with numeric refs gives anyway, and which `cosign` lacked.

**Fix.** `guardSpellings` gives the rule to every command that has a flag or an argument for a ref. Files, `serve`, a draft that its sender cosigns, the gateway's links and requests, and the console have it too. Only `--uncomposed-refs` lifts it. To compose refs silently was rejected: one that an earlier release sent decomposed would be paid again.

**Cost.** A ref that was sent decomposed takes that flag, also beside `--exact-refs`, and the gateway and the console can't name it.

**Test.** `TestEveryEntranceRefusesARefInItsOtherUnicodeForm`, `TestNoCommandTakesARefWithoutTheRuleOfSpelling`, and two rows in the tables of `internal/desk/iso20022/read_test.go`. The console's check has none.
