# Bug 652: one day's early close ended the trades of other days

**Found by** an independent model-run test of the core.

**How it showed.** The operators set a cut-off of 12:00 for one day, and 18:00 again from the next. A matched sale that was due at 14:00 on that next day ended as `missed the cut-off`, a day before it was due. A repo's closing leg settled a day late.

**Cause.** Rolling took today's cut-offs for those of every later date, and never moves a due time back.

**Fix.** In version 3, a date's cut-off closes it only once that date has begun. We did not go by the changes that are known for later dates: operators may set the usual hours again only on the day of the early close, and a clock that is behind would see changes that came later.

At first a cycle rolled such a trade. An independent model-run test showed that, after a stall, this came too late for the trade to be judged funded in the morning. The clock now rolls it at its due time.

**Cost.** A trade that is due after a later date's cut-off, and gives up before the next morning, is refused at its due time. It used to be refused as it entered.

**Test.** Two parts of the script `cut-offs`, and a mutant.
