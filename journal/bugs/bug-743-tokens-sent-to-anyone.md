# Bug 743: the manual sent tokens to whoever answered

**How it showed.** With the manual's `curl -k`, any server at the address got the token, and could read the member's affairs with it.

**Fix.** `token --curl` prints curl's settings with the token and a pin of the node's network key. A node's ordinary certificate can't be pinned: nothing proves it, and one that is self-signed changes at each start. So the settings ask for the server name under which it shows the key in the stake table.

**Cost.** curl needs `insecure` beside a pin, or it also wants an authority. The settings keep the two together.

**Test.** `TestCurlSendsATokenOnlyToItsNode`, with curl itself.
