# A simpler client

**The problem.** Slowness made the Go client do more: late blocks brought more envelopes (bug 751), and its own delays more dialling (752). And it had so many ways to judge a relay that one misjudgement could stop all sending (98).

**The method.** `tidelab sim play` with the real client: 100 validators on 20 computers, 60 members, 1,000 rows a second that weigh as 4,000, and a fault of 30% from 11 to 23 s. *Overload* has 6,000 a second that weigh as 96,000, on 12 computers. Each figure is one run, in seconds, as p99 / worst.

## Departures

The timetable counted in configured intervals, and gave way to a tenth of one when a block was late. It now counts in the gaps that the client has seen, and never gives way.

| Milliseconds before a 2 s block | A region is killed | It is paused | Overload, and its late rows | Packets that a relay receives each second |
|---|---|---|---|---|
| Before: 1,560, 940, 480, 280, 160 and 80 | 2.91 / 3.15 | 2.89 / 3.20 | 11.07 / 11.73; 9,419 | 131 |
| 1,360, 660 and 160 | 3.30 / 3.53 | 3.25 / 3.88 | 9.25 / 10.06; 7 | 112 |
| 1,420, 720 and 220 | 2.89 / 3.23 | 2.90 / 3.89 | 9.30 / 10.39; 32 | 110 |
| **1,360, 660, 280 and 160** | 2.90 / 3.15 | 2.89 / 3.89 | 9.78 / 11.36; 493 | 114 |

We expected three to do. But now and then the last envelope just misses its block, and the p99 is then the age of its oldest row. An earlier last call mends that too, and costs every row 60 ms.

Fewer departures have a price in the worst wait. An envelope that is lost too near its block to be sent again holds older rows.
