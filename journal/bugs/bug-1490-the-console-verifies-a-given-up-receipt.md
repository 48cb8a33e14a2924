# Bug 1490: the console called a given-up receipt verified when its node didn't answer

**How it showed.** An independent model-run test of the console dropped an undone receipt on a page whose node had stopped. It said "Verified: settled", below the notice of the restart.

**The cause.** The worker ignored a failure to fetch handovers, and nothing compared its restarts with the page's.

**The fix.** The page gives the worker the restarts that it has seen. While the worker lacks one, it says "Not verified here". If the node doesn't answer, any verdict says that a later restart can't be ruled out. The verdict on show is made again when the node goes or returns. It costs nothing.

The test is "the console after a restart", in `sdk/typescript/test/restart.browser.ts`.
