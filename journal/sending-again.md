# Sending again

**The problem.** [A ref is used once](refs-once.md), but the ledger forgets old ones, and any node may lie. A desk with only its key must still get the first answer, and never pay twice.

| Choice | The other way, and why not |
|---|---|
| A rejection is never an answer. Once half the pool has given one, the client says `undecided` | To believe a third of stake took up to 16 more connections, and a stale honest node among liars still misled it |
| The client signs `checked` 0, and reads its history only when a relay asks | To read it first would make every first payment wait for an archive |
| The instruction goes on to other relays while its history is read | Otherwise one liar could send a desk to an archive that is out of reach. The reading has 500 ms to itself, since a whole envelope would go with it |
| The keys of used refs are a cache with checksums | A file that must be kept is what stamps were |
| A retired table's receipt counts only with its entry in the history | Stolen old keys could forge a refusal of a new ref |
| An envelope is sent again as it is, with a bit for each answered instruction | Sealing the rest anew is as safe, but needs the key, and relays would batch it again |

A slow honest relay was at first counted out at once, so on busy cores a few liars could have a sound transfer called `undecided`. It now has 8 s.

## The check

`TestEachRefHasOneAnswerHoweverItIsSent` sends each ref four times, in nine ways, from three real clients to four real ledgers that remember 0, 4 or 40 refs. One node lies and hoards copies, caches are damaged, and the chain stalls.

    go test -tags invariants ./client -run EachRefHasOne -sequences 10000 -parallel 6

We ran that once, on the client with envelopes and before its pacing changed: 10,000 sequences and 36,839 answers. None paid twice, was wrongly denied or got stuck. A seed repeats the choices and not the timing. The usual tests play 200.
The weakened rules are in `scripts/mutants/desks.go`.
