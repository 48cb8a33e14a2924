# Which relay gets an envelope

**The problem.** The peak day's p99 around a fault was 4.1 to 5.5 s, and most rows over 4 s were the busiest member's. We guessed that its client turned to frozen or just thawed relays.
So we gave clients a trace (`Options.Trace`), and read it on the standard deployment.

| What the trace showed | Cause |
|---|---|
| A block left out the last two cuts of 10 of the member's 11 relays, though the first had been replicated 270 ms before it opened. 15,000 rows lost a block | Not the client. The proposer seems to have been behind with its checks, while validators started beside it |
| The client then blamed those ten, and sent about 65 more copies to the other five. Those became late for the next block | It measured each relay against the best, which was idle |
| For a minute after a drop, a peak went only to far relays, or to eight of the sixteen | A suspect relay was ruled out |
| A relay that took a second over each acknowledgement kept its share | The least loaded relay always won |

We found no case of our guess. Nor were `tail-stampede`'s receipts 360 ms late: that period's median had counted the empty blocks after the load.

## Decisions

**Add up what counts against a relay, in place of a list of filters.** Its rate, its recent delays, its distance, suspicion and a recent return are one number. A stand-in stays until the relay that it stood in for has been level for 15 s.
The price is that a suspect gets some of a peak once the others carry 2,400 rows a second each.

**A block that cuts most of a member's relays short blames none.** Each envelope that it left out gets one more copy, and not five. We did not excuse those envelopes altogether, since three liars could then cost a busy member a second block.

**A far relay waits longer before it is asked for a large tail,** up to 150 ms. In the trace a far one had sent nothing after 230 ms, and a near one took 20. Reading from several at once was only argued: the oldest rows are on the first pages, so it would not move the p99.

**Six departures a block, and more only while blocks are late.** A relay of a large network cuts four times, so five of the eleven only waited there, and each envelope costs every ledger node about 25 µs. The saving of 6% is computed.

With the same seed, the worst p99 was 4.48 s before and 4.06 s with the first, third and fourth of these. That is one run each, and nodes had changed too, so we don't know what each gave by itself.

## In a stall

Each client went on sealing five envelopes a second, and offered each to every relay. Now gatherings and tries are apart by half of the stall's age, up to 5 s, and all go on at the first block.
With 12 validators and 180 clients on four cores, the first two new blocks after 35 s held 111,000 rows, against 44,000 before. The receipts were no sooner there, since the 180 clients had one core between them. Those are single runs.
Such clients also called relays silent while their own links waited for a proof to be verified. That wait now counts as the client's.

On the standard deployment the first receipt came 5.25 s after the restart, and the backlog was gone after 10 s.

## Under overload

At 50,000 a second the busiest clients sent each row about twice, mostly after a full block had left it out. So while most relays are full, one block passes none over.
Nor is anything sent again while its receipts may be in a tail that is slow to read, and each further relay that is asked for that tail is given twice as long. Only tests have checked those.

Twelve validators on two cores, offered about five times what they can settle, spent half their time on 180 clients' small submissions and refusals. A quiet member's envelopes now grow behind its own backlog too, and each further refusal doubles the pause.
They answered 171,000 rows in a minute, against 120,000 before. But runs of the older build gave 118,000 to 198,000, so that proves little, and **the worst 10 s still settle only about half of the best.** Credit that a relay grants unasked would end the polling.

## Processor time

On a Xeon whose other cores were full, with three busy members at 20,000 rows a second, the door took about 8 µs a row over all four ledger nodes. Its floor is 4.
Their clients took 21 µs a row with HTTP/2, and 23 before receipts were decoded in place and refs matched by their hashes. The older code had taken 19 at a quieter time, so the gain is within the noise, and the target of 12 is missed.
The profile is flat: verifying 4.6 µs, sealing 4.8, matching 3.2 and `Submit` 1.8.
