# Bug 1596: a rationed member's hold came too late, and its deliveries miss the cut-off

**Found by** an independent model-run test of the fix of [bug 1441](bug-1441-a-short-backlog-feeds-itself.md), which caused it.

**How it showed.** In a busy night a member's `serve` had 140,000 payments, which relays [rationed](../rations.md). A hold through the same `serve` took 8 s, and its trade settled first. And 50 covered deliveries from another account all ended as `missed the cut-off`.

**Cause.** Relays don't ration holds, but the client gathered them with and behind the payments. And a ration goes by member, whatever the accounts.

**Fix, for holds.** While its sender is held up, a hold leaves at once, in an express envelope of holds alone. It stays in line if its trade, or another request about that, is still on its way. Otherwise it could find no trade, or be undone by an earlier release.

In one run of the case the hold then took 0.9 s, and its trade stayed open. The 50 deliveries still missed the cut-off.

At first that was all. A later model-run test sent a hold each 50 ms. One to three of 140 came just as the ration began, were sealed with the payments, took 10 to 13 s, and their trades settled. To seal every hold apart caused [bug 1775](bug-1775-later-rows-overtake-a-hold.md). Now a hold is taken out of a gathering that has to wait, or of an envelope that finds no room.

**Cost.** Such holds have signatures of their own. While any holds come, the client lists the backlog's refs once a second.

**Open.** A rationed member's request of over 32 transfers still stays at the desk though none would wait, and can miss a cut-off. So can a smaller one that shares a client with the backlog. Two remedies were weighed, and neither was built. To raise the 32 only moves the limit, and lets a flood through in small requests. To ration by account and asset is right, but the ledger must then tell relays which positions make transfers wait, relays must decode bodies before they check signatures, and the client must keep a line for each. `TestARationedMembersDeliveriesThatWouldNotWaitAreTaken` is expected to fail.

An independent model-run test found that a hold which is sent just as its trade is answered can wait 10 to 13 s, and come too late. The client remembers an answered trade as pending for up to 1 s, and decides only once whether a hold goes ahead. That case has no test of its own.

A hold also still waits behind a request about its own trade, in a forwarded envelope, or if over 1,023 are gathered at once. Other requests, such as a cancellation or a revocation, don't pass their client's backlog: give them by a command of their own.

**Why the rations stay.** Without them the same load never let the clock catch up, and over a million covered payments were refused. What is left needs a cut-off within the backlog, and strikes only the member that is rationed.

**Test.** `TestAHoldPassesItsSendersBacklogButNothingAboutItsOwnTrade` and `TestAHoldIsNotSealedWithItsSendersPayments`.
