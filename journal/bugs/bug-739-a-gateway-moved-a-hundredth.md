# Bug 739: a gateway without `--face-decimals` moved a hundredth

**How it showed.** A bond was issued in hundredths. A gateway that lacked the flag instructed 500 units for a `FaceAmt` of 500, and reported 500.

**Cause.** Only each gateway's flags said what a unit was.

**Fix.** In protocol version 4 the unit is among the bond's terms. A gateway sends and reports nothing in a bond until it has read that, and rejects a `FaceAmt` of a bond that is not registered yet. Market claims measure par by it too: they had taken a hundredth for a whole.

**Not chosen.** To drop the flag would leave no way to trade a bond in cents, and those exist. To demand it for every bond would have each gateway list the register by hand, with nothing to check it by.

**Cost.** One question for each bond that is traded, once a minute. The ledger can't know the unit of a bond that was issued earlier, so its issuer must declare it.

**Test.** `TestFaceAmountsGoByTheRegistersUnit`, `TestNothingMovesOrIsReportedInAUnitThatIsNotKnown`, and the ledger's script `register`.
