# Bug 171: of a desk's two observers, the one that was cut off gave its old positions

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** A desk had two observers, as the guide advises, and one was cut off from the relays. Up to a minute after a transfer had settled through the other, 38 of 80 runs of `positions` gave the quantity from before it.

**Cause.** To learn the newest final height the client stopped at the first credible answer, and any node of the desk's own is credible.

**Fix.** It hears every node of its own that is connected, or that it is dialling for the first time. A listing may not be older than the highest of their blocks.

**Cost.** If one of a desk's own nodes hangs, a command's listing waits until that node has timed out, as `status` already did. The TypeScript client is unchanged: `openTrades` asks just the nodes that it is given, and promises only a list that is no older than what that client has verified.

**Rerun.** All 80 runs gave the new quantity. `governance` learns its height in the same way, and none of its 80 runs answered from the observer that was cut off.

**Test.** `TestOfTwoOwnNodesTheOneThatIsBehindIsNotBelievedForAnsweringFirst`
