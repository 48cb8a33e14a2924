# Bug 1469: `submit` counted `VOID` lines that had worked as refused

**Found by** independent model-run tests of the desks and of the limits.

**How it showed.** In a stall, or in a file of 120,000 lines from 160 ms away, each line was `not voided`, with status 1.

**Cause.** Any failure to judge a line was taken for a verdict. And all the questions about cosigned trades, one for each 256 refs, shared one `--timeout`.

**Fix.** A line that the network leaves unjudged stays `unknown`, with status 3. Each question has the whole `--timeout`. They still go one after another, so such a file takes over a minute.

**Test.** `TestAVoidLineIsUndecidedInAStall`, `TestEachQuestionAboutAFileOfVoidsHasItsOwnTime`
