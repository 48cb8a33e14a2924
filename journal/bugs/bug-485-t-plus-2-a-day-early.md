# Bug 485: `T+2` fell due a day early

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** After `add-holiday`, it did if the file was in UTF-16, or the node was away for 7 s.

**Cause.** `submit` asked for the holidays only if the undecoded bytes had `T+`. And after 5 s the commands fell back on the genesis file's calendar.

**Fix.** The code that counts the days asks for the calendar, waits until `--timeout`, and fails without it.

Two sides that said `T+1`, one before and one after that day was made a holiday, signed different dates and didn't match. The later command now signs the waiting side's date, if that falls due on the same day. If the new holiday lies before the first side's date, the two really differ, and `trades` shows a near miss.

**Cost.** A machine without the network must give the date itself.

**Test.** `TestBusinessDaysAreCountedOnlyWithTheNetworksHolidays`, `TestEqualSidesMatchThoughTheirDayBecomesAHolidayBetweenThem`.
