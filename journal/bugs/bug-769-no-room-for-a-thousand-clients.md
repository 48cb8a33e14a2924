# Bug 769: a network of up to 16 relays may have no room for over 1,024 clients

**Found by** a model-run stress test, as a lead.

**Suspected cause.** A client connects to up to sixteen relays, and a relay takes 1,024 connections. So on a small network every client takes a place at every relay. It is not shown, since that test's clients shared one address and had full cores.

**Test.** `TestARelayHasRoomForOverAThousandDesks` is expected to fail. It shows only the cause: a relay refuses the 1,025th desk, though each has an address of its own and has proved a member. Nobody has run that many clients.
