# Bug 1830: a restart's `--stake` went to every validator of that name

**How it showed.** In the simulator, whose validators share a name, while a model-run fix of bug 1595 was being tested.

**The cause.** The draft set each row with the name. A validator whose keys are stolen is retired and added again, most likely under its name, so the stolen keys got the stake too.

**The fix.** A name of several rows is refused, and a validator's number may stand for it. It costs nothing.

`TestAStakeByNameGoesToNoNamesake`.
