# Limit: a validator whose date goes wrong while the quorum needs it

**Known issue.** If a validator starts with a clock that shows another date, or its clock jumps into a later day, while the quorum can't do without it, transfers wait until its clock is set right, or enough stake is back for a poll to correct it. Its `/health` and the alerts `WrongClock`, `ClockJumped` and `RefusesDates` say so. No protocol can avoid that and still keep what is sent after a day's end out of that day.

Take three groups: S with 6% of stake, R with 64%, and 30% that is away. S has just started, and its clock shows Tuesday. R offers it a block of Monday, and no block is final without S.

- **In one world it is Monday.** R is honest and right, and the clock of S is wrong. To keep the promise of 10 s, S must vote for the block.
- **In the other it is Tuesday,** and the chain has stood still since Monday. S is right, and so is the 30%. R is 33% that is malicious and 31% whose clocks are a day slow. The block holds a sale that was sent after Monday's record time.
  Honest clocks that are not slow hold 36%, so the promise about record times applies, and S must refuse.

S has the same disk, the same clock and the same messages in both, so it does the same in both. A late transfer can still settle, and a coupon that was paid to the wrong holder can't be undone. So S refuses, and [says why](bugs/bug-73-wrong-clocks.md).
[The same argument](clocks.md#no-protocol-can-do-without-an-assumption) holds for a clock that is slow.

It also holds if the clock of S jumps to Tuesday while S runs. In the second world S was then paused with the 31%, and is the first to have its clock put right.

## What a correction must assume

Suppose that S has learnt from a quorum that it is Monday, though its clock shows Tuesday, and that 30% then goes away. To stop no transfer it must vote for blocks of Monday. But it sees the same in two other worlds.

- All of that quorum's honest clocks were a day slow, and the 30% has since been put right. So the assumption about clocks did not hold when S asked, though it does now.
- The machines of S and the 31% were then paused for a day, and nobody has set their clocks. That of S shows Tuesday, and is right. Any shorter pause will do as well, if a day ends in it.

So whatever corrects a clock must assume that the others' were sound at that time, and that its own has kept pace since or been set. [The promises](../docs/specification/promises.md#assumptions) say so. Neither is asked of a clock that no poll has found wrong, but where the first fails, [a poll finds right clocks wrong](bugs/bug-112-a-poll-outvoted-right-clocks.md).
