# Bug 291: two simulated relays never gave one receipt

**The relays were right, and the simulator's audit was wrong.**

**How it showed.** In one seed of about 9,000, `tidelab sim --seed 2014046 --changes` at `dae06831`, both archives answered the audit's question about an `ANNOUNCE_KEY` only with "ref has been used".

**Cause.** We suspected their index of refs, but both had found the leaf. The desks had sent the same terms twice:

| Copy | Signed by | |
|---|---|---|
| The one that was carried out | member 0 with its key 2, and member 1 | |
| The one that the audit asked with | member 0 with its key 1, and member 3 with its key 0 | It got the receipt at first, since member 3 is a party and that key was current |

Member 3 then replaced its key. So the audit asked with two replaced keys, neither of which had signed what was carried out. Such keys may have been stolen, and relays show them nothing. Either member still gets the receipt with its current key.

**Fix.** In just that case the audit asks with the signers' current keys, and every archive must still give the receipt. No node changed.

**Test.** `TestEveryRelayGivesTheReceiptOfAnAnnouncedKey` plays that seed. A change of timing can take it off this course.
