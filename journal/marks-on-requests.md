# An open trade remembers its holds and releases

Bugs 274 and 276.

## The problem

A `sese.030` has no TxId, and a repeat of one must not act: a second release would lift a later hold. The gateway used the request's ref to tell a repeat, and had two kinds of ref to choose from.

| The ref | A repeat after the gateway's state is lost | Needs an archive |
|---|---|---|
| A hash of the message's id | Refused by the ledger | Once the member's old refs are forgotten |
| A recent height, and that hash | Acted on | Never |

Releases took the first, and so could be stuck, with a hold behind them (276). Holds took the second, and so could act twice (274). The cause of both is that a ref is unique for ever, which takes history.
A request need only be unique while its trade is open, and the ledger has all of that in its state.

## Options

| Option | Verdict |
|---|---|
| The gateway keeps its client's used refs up to date from its feed | Not built. A new gateway still needs an archive once, and 274 stays. |
| A request names how many came before it | Not built. A gateway without its state would give a repeat the next number. |
| A new field in `HOLD` and `RELEASE` | Not built. It does what a mark does, and changes every signer and verifier. |
| **A mark within a made-up ref, which the trade remembers** | Chosen. No instruction's bytes change, and there is one new ending. |

## The price

A mark takes 9 bytes of an open trade, and a trade without any takes 16 more in memory and one in a checkpoint. Marks have 48 bits, so two of a side's 64 collide once in 10^11 full trades, and the request is then refused.
The limit of 64 keeps a trade under 1.2 KB of marks. Beyond it the rule fails towards not delivering.
