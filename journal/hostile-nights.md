# Hostile nights

This follows [a-night-without-pauses.md](a-night-without-pauses.md).

A night's first block now lets each member's share of its funded trades [overtake the clock](bugs/bug-1087-a-funded-trade-waited-for-a-nights-judging.md).
