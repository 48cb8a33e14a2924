# Bug 286: some members waited after archives failed or returned

**Known issue,** now only on machines that are badly starved.

**Found by.** The outside checker's cases `bucket` and `lost-archives`: seven validators, blocks of 200 ms, and `refs_kept=2000`, on cores that were over 90% busy.

**How it showed.** Some members waited 16 to 40 s while the chain went on. Most had random refs.

**Cause.** Not the archives, as we had guessed: on two cores it began before any fault. The faults had only made the cores fuller. Four things then went wrong.

1. The ledger remembered 0.8 s of refs, so it forgot too much while an envelope was on its way. That gets no outcome, and no relay watched it. The client asked again only once a minute.
2. Each envelope that got through barred those behind it, so an unlucky row was signed again and again.
3. A ledger node kept three blocks of transfers in memory, which was 0.6 s. A tail that fell further behind was read from the disk, one page at a time.
4. A starved client verified the news of every old block in turn, while its receipts waited behind. These last two hit members with rising refs too.

**Fix.** A relay watches one instruction of each envelope, and says if that is barred. If it is not, the client sees which others were. A member whose instruction is barred twice sends one envelope at a time for a minute.
Ledger nodes keep 6 s of blocks, and a client skips news that later news has outdated.

| 2,500 rows a second, with everything on two cores. One run each | Late, of 187,500 | Worst wait |
|---|---|---|
| Before | 29,402 | 5,777 had no answer |
| With the fixes for 1 and 3, twice | 17,229 and 13,311 | 29 and 40 s |
| With all four | 25 | 10.4 s |

What is left there is [bug 77](bug-77-collapse-on-crowded-machines.md): the twenty clients had half a core between them.
With a load average of 200 on six cores, `lost-archives` still shows it. Members with rising refs waited about 20 s there, and those with random refs over 50 s. A gathering kept its place in the file for only 5 s, and now keeps it longer on a starved client. We have not played that case since.

**Cost.** One look-up for each pending envelope at each block. A member in single file waits up to one more block.

We also tried single file from the first barring. In the marked test 6 rows were then late in place of 99, and the worst waited 10.8 s. But every desk that must read its history once would then wait twice as long for a minute, so we dropped it.
Single file itself takes up to two trips through the chain. To end that, the ledger would have to keep a ref for some blocks whatever `refs_kept` says, and its memory would lose that bound.

**Test.** `TestRandomRefsAreOnTimeOnBusyCoresThoughTheLedgerKeepsFew` is expected to fail. `TestWhatIsBarredOnItsWayToABlockIsSoonSignedAgainEachTime`, `TestRandomRefsGetThroughALedgerThatForgetsFasterThanTheyArrive`, `TestAClientThatHasFallenBehindSkipsOldNewsButNoReceipt`
