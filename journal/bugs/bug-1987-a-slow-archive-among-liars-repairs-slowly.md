# Bug 1987: a slow archive among liars repairs slowly, and gives no old receipt meanwhile

**Open.** Found by one of the last check's 20,000 seeds, in the simulator only. It looks like what is left of bug 733. It shows before the fix of bug 1980 too.

**How it shows.** An archive whose machine is ten times too slow has lost its ledger. It repairs 64 blocks in about 90 s, in bursts some seconds apart. A repeat of an instruction of height 9 then still gets no receipt from it, though it has had that block for 80 s. It says that the ref is used, which is true.

**Cause.** Not traced. Several of its peers have pruned those blocks, and three lie. Some later blocks were still missing.

**No fix has been tried.**

**Test.** `TestASlowArchiveAmongLiarsAnswersARetryOnceItHasTheBlock` is expected to fail.
