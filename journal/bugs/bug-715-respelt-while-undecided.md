# Bug 715: a respelt ref pays again while its first spelling is undecided

**Mended** by [refusing such refs](../exact-refs.md), which replaces all that follows. Its test is `TestAFileWhoseRefsWereRespeltIsNotPaidAgain`.

**Found by** an independent model-run test of the second fix of [bug 647](bug-647-respelt-ref-pays-again.md).

**How it showed.** In a stall, a file with `0042` stayed undecided. Saved as `42`, it was sent too, and both settled.

**Cause.** What relays only hold is in no history.

**Fix, in part.** `submit` notes such refs in `spellings.jsonl` in its cache before it sends them, and counts those that the history lacks.

**Still open** if the first spelling is undecided, and was sent from another machine, by another command or with `--exact-refs`. The wait for a new block, of [bug 723](bug-723-spellings-in-an-old-history.md), covers a stall. It is not enough after one, since a relay can hold a copy until its expiry. The same test also typed four rarer pairs that pass for different refs: `27/01/09` and `09/01/27`, `001-002` and `2-Jan`, `5.` and `5`, and `0.1234567891` and `0.123456789`. Nothing was tried for those.

**Cost.** About 80 bytes on disk each time that such a line is sent.

**Test.** `TestAFileWhoseRefsWereRespeltIsNotPaidAgain`, `TestOfANameAndItsRespellingAtMostOnePasses`.
