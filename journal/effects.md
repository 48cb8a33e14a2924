# One table says what each kind moves

**The problem.** Receipts, statements, totals, approvals and two clients each had a list of the kinds that it knew, and a default for the rest. Each new kind was forgotten somewhere: bugs 1459, 1461, 1463, 1466, 1470, 1478 and 1480. Every test had a case that its author had thought of.

| Option | Why not, or why |
|---|---|
| Add the missing kinds to each list | That is how these bugs came to be left |
| Have the ledger write each outcome's changes into its leaf | Larger leaves, a new version, and nothing for old receipts |
| **A table, and a property that compares it with the real ledger** | It needs no version |

**Chosen.** `instruction/effects.go` has a row for each kind: which way bonds and cash go, whether its figures are what moves, and a request's words. `Moved`, a statement's rows, a file's totals and `approve` read it. TypeScript has a copy, which doesn't compile without a kind, and which a test compares with Go's.

**The property** plays 48 random days of the real ledger, in JPY, USD and KWD and with a bond in hundredths. After each block, every member's rows must add up to its positions, and the issuers' rows to the change of supply. Each receipt's `Moved`, its printed amounts, its listed sender, a file's totals and `submit`'s count must agree with those rows. It fails unless every kind that can move anything has. With the fix of 1459, 1461, 1463, 1466, 1478 or 1480 undone, it fails.

**The linter.** `make lint` runs `exhaustive` over every switch on a kind, an outcome or an amendment's terms. Letting a `default` count would have needed one line in each, and caught nothing, since a silent default is the bug. So switches that decide rights, execution, reports or amendments name every case. Those that pick out a few, or are on the hot path, say why they need not. TypeScript and the console have no such switches, and nothing checks the console's lists of names.

**What it doesn't cover.** The forecast and the gateway's messages have their own tests. The gateway's postings are a statement's rows, so those are covered.

**A trap.** A statement's file is verified by drawing it up again, so mending a row makes old files fail. Each such fix needs the old form in `statement/earlier.go`.
