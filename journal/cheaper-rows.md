# Cheaper rows

**The problem.** A ledger node took 14 µs a row on the standard deployment, against a target of 10, and executing at the slowest tenth of the nodes is on every receipt's path.

| Change | Gain |
|---|---|
| Huge pages, marked in slabs | 15 and 18% of executing, and 11 and 14% of all, in two pairs of runs that shared a core |
