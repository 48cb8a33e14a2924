# Bug 1062: a very slow validator took a new relay for a stranger

**Open.** One of 2,100 seeds of `tidelab sim --short` [showed it](../review-of-early-closing.md). A validator that was 3,000 times slower lost a handover in a power cut. It had not checked that again after 16 s, so it left an honest new relay unread for 0.6 s, which the judge forbids.

**Test.** None. The seed has gone another way since. Six runs that were set up for it didn't show it: one relay of four was 1,000 to 10,000 times slower, or returned that slow, while two leaves became relays. The judge of every seed looks for it, as "leaves honest … unread".
