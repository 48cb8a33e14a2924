# Bug 466: a gateway goes by the founding calendar

An independent model-run test of the desks' commands found it. A settlement date on an added holiday was accepted. After an upgrade to blocks of 40 s, `/health` failed on a healthy network.

**Cause.** Both were read from the genesis file.

**Fix.** Instructions are checked against the nodes' calendar, and wait for it. The interval comes from the newest handover.

**Cost.** One question in each block in which instructions are read.

**Test.** `TestAHolidayThatWasAddedTodayIsNoSettlementDate`, `TestHealthGoesByThePresentBlockInterval`.

**A second try.** An independent model-run test of the fix showed that a gateway which refuses an added holiday can't match a side that was sent with that date before, so that part was undone. The date is now refused unless the instruction matches such a side: `TestASideWhoseDayHasBecomeAHolidayCanStillBeMatched`. The rejection waits until the member's history has been read.
