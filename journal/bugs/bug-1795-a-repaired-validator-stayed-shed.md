# Bug 1795: a repaired validator stayed shed, and the chain then stalled for good with 70%

**Found by** an independent model-run test of [shedding](../shedding.md), before any release. That work caused it.

**How it showed.** A validator with 15% equivocated, and was restarted honest on an empty disk. Its peers kept it out for a minute. Once it counted, 30% was killed. The stall recalled it, but only a moving chain can readmit a validator with no signing record.

**Cause.** A peer's word that it had just started ended its ban only once in ten minutes, and the faulty process had used that up. A node of release 0.3 never gives that word.

**Fix.** The word is always believed, since any allowance would be one that the faulty process can use up. And before version 5, where release 0.3 can run, a ban lasts only 7 s. A first fix went by the offender's own build, and a second test found that it missed a repair by rolling back.

**Cost.** An attacker that always gives the word is let back in every 7 s, as forgers were before. So is every attacker in version 4.

**Tests.** `TestAShedPeerThatHasJustStartedIsBackEarlyHoweverOftenItHasSaidSo` and `TestInVersion4AnOffenderIsBackWithoutAWord`.
