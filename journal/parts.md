# Splitting the core and the router

**The problem.** `Core` had 168 methods and `Router` 169, in small files that shared one receiver. So any method could touch any field, and nothing could be tested alone.

| Option | Why not, or why |
|---|---|
| A package for each part | Offers, heights and tallies are used by most parts, and would have had to export nearly every field. The parts that need none of them were packages already |
| Parts that point back to the whole | It would only have renamed the receivers |
| **Types in the same package, each with its own fields and pointers to the parts that it uses** | Chosen. The package's comment lists them in order, and none uses one below it |

`Core` now has 48 methods and `Router` 37. The largest part has 23. What all parts read is in one `view` or `station`, and the router's parts may still ask the core anything.

Three cycles had to be cut. The forwarder asked the polls which statements are real, and the polls counted votes: they now share a list. Admission restarted the pacemaker, and now reports to `Advance`. Turns asked for a block's date, and are now given that test.

**How we knew that nothing changed.** The simulator's traces, with every message, were the same byte for byte in 39 runs: 12 seeds each plain, with changes, and with rivals and grey faults, and three attacks. So the model is as it was.

The waits were already in one package. The steady clock and the polls' keeper are now both in `clocks`, which reads no real clock.
