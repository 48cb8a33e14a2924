# Bug 538: a message of many requests is never answered

An independent model-run test of the clients and connectors found it. A `sese.030` about 31 settled trades and an open one got no reply. A later hold of the open one waited behind it, and the trade settled.

**Cause.** The message needed all its answers within one turn, and each turn forgot those that it had read.

**Fix.** Each request is taken once it has its own answer. An instruction, which may ask about several BICs, remembers those that are no members'.

**Cost.** None.

**Test.** `TestAMessageIsAnsweredThoughItsQuestionsNeverAreInOneTurn`.
