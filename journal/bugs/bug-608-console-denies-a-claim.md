# Bug 608: the console denies a claim that the member has paid

**Found by.** An independent model-run test of the clients.

**How it showed.** A search for a settled market claim said "This node knows no instruction of yours with this ref".

**Cause.** A claim uses no ref, so a node finds it only for its payer, while it is open. The page took that for a no.

**Fix.** The page says that it can't tell, and points to `tidewater status`, which reads the history. It also says that it doesn't look for cosigned trades.

**Cost.** The page still shows no receipt of such a claim.

**Test.** "finds a ref" in `sdk/typescript/test/console.browser.ts`.
