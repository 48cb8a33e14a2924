# Bug 1435: the agent, serve and the gateway lacked what nodes have

**Found by** an independent model-run test of the public interfaces.

**How it showed.** The agent hung with its log's reader, and 1,100 idle connections stopped its payments. `serve` kept an old certificate, and died of SIGHUP. A desk followed an agent's redirection into its own network.

**Cause.** Each of these was mended for nodes, in code that only nodes ran.

**Fix.** The three share `desk/shell`, with the nodes' queue for the log, their signals and their share of files for connections. Beyond that share the oldest stranger is hung up on. `serve` follows its certificate's files, and neither client follows an agent's redirection. Log lines are dropped while 5,000 wait, and closing a terminal no longer ends these programs.

**Test.** `TestIdleStrangersMakeRoomAndTrustedCallersStay`, `TestALogWhoseReaderHangsHoldsNothingUp`, `TestARenewedCertificateIsShown` and `TestAnAgentsRedirectionIsNotFollowed`.
