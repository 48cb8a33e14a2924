# Limit: a change can't wait for every new relay

**This now holds only for a conviction.** The operators' changes [wait without limit](bugs/bug-681-slow-new-relays.md).

If a change makes new relays with over 3.3% of stake, those take over 30 s to fetch the ledger, and faulty stake says that it is ready and then falls silent, the chain can stall until they have it. So promote no more than 3% of stake in one change if the ledger takes that long to fetch.

Two things are promised: transfers confirm with any 70% of stake honest and connected, and a change takes effect once 70% of both tables is connected. Take a change that makes a relay of `e`, with 10% of stake, and two runs.

- In one, `e` is faulty, and never says that it has the ledger. Everyone else is honest. The change must start at some time `t`.
- In the other, `e` is honest, and needs longer than `t` for the ledger. Another 30% is faulty, and behaves well until the new table is in force.

Nobody but `e` can tell the two apart before `t`, so the change starts in both. In the second, the 30% then falls silent. A block needs [as many copies as an outage leaves](limit-copies-of-a-block.md), and that counted on `e`.
So whatever `t` is, one of the two promises fails for a ledger that takes longer to fetch, unless a block may have fewer copies. We chose 26 s for `t`. No answer is wrong, and the chain goes on by itself once `e` has the ledger.

A new version has the same choice, but there the stall would last until people had installed a build. So a new version [waits for ever](bugs/bug-94-false-ready-and-flat-tables.md), and the operators must retire those who hold it up.
