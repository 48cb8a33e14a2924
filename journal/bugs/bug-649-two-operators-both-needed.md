# Bug 649: by default, two operators are both needed

**Found by** reading the manual, which only warned of it.

**How it showed.** `genesis` gave two operators a threshold of two. One lost key then stops all decisions, and its own restoration.

**Cause.** The default is a majority.

**Fix.** Two operators get no default, since a threshold of one would let either act alone. Founders who give a number, or name one operator, get what they ask for.

**Cost.** A script that founds such a network needs the flag.

**Test.** `TestTwoOperatorsGetNoDefaultThreshold`.
