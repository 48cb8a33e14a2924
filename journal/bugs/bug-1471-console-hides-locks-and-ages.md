# Bug 1471: the console showed a lock as a free delivery, and gave stale figures a false age

**Found by** an independent model-run test of the console.

**How it showed.** A trade for EUR 198,750 read as a free delivery, in the list and in its receipt. A stopped node's page said "Last final 1 s ago" for minutes, and roll calls before a stall ran "until now".

**Cause.** The pages knew nothing of locks. Ages were counted from the node's last answer.

**Fix.** Both pages give a lock's price and agent, and near matches compare them. The page's clock goes on while its node is silent. Roll calls give their last time, and a stall its age. A closed-out sweep's receipt had the fault of bug 1466, and has its fix.

**Cost.** None. A node that starts during a stall still shows no age, since it has seen no block become final.

**Test.** In Chromium, `console-desk.browser.ts` and `console.browser.ts`.
