# Bug 609: any member can shut another's Desk page

**Found by.** An independent model-run test of the clients.

**How it showed.** One unmatched side that was due at the end of 9999 made the page ask for a token again, in a zone east of UTC.

**Cause.** The page turned the business date, of the year 10000, back into a time, and that threw. So did a huge expiry of an instruction that awaits approval. One row's error ended the whole page.

**Fix.** Neither time is converted any more. A row that still can't be drawn says so, and leaves the others alone.

**Cost.** None.

**Test.** "lists trades with the latest times that there can be" in `sdk/typescript/test/console.browser.ts`.
