# Bug 495: the console showed the wrong leg, and old answers

**Found by.** An independent model-run test of the console.

**How it showed.** An open repo had its opening leg's direction and amount, and a sweep the amount that stays. A ref that was searched for again kept its answer. An account that the key may not read showed "None".

**Cause.** The page drew an instruction's own terms, and fetched only when its address changed. Nodes [left out](bug-490-short-answers-with-status-0.md) what they should have refused.

**Fix.** It draws the present leg, marks rates and what stays, and fetches at each search.

**Cost.** None.

**Test.** "shows a repo's present leg and a taker's hold, and a ref's newest answer", in `sdk/typescript/test/console.browser.ts`.
