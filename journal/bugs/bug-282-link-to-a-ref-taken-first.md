# Bug 282: a link bound to a ref that a colleague had taken first

**Seen.** A root sent 5,000 bonds free, `with` a ref that it had yet to use. A user with a limit of USD 100 paid one cent under that ref, and the bonds left.
The first mend covered only the order in which the link came first.

**Cause.** A used ref stands for its terms for ever, but an unused one is a blank. Nothing said who could fill it. That also let a user get a large delivery approved `with` a ref, and fill that with a cent afterwards.

| Option | Verdict |
|---|---|
| The link names the hash of the other's terms | ISO 20022 links give only a TxId, often of a message that has yet to come. And two trades can't each hold the other's hash. |
| It binds to a trade with at least its own authority | The honest substitution fails: the delivery needs approval, and the receipt gives nothing and so needs none. |
| Every user must have a prefix | A root has none, and the user can still fool its own approver. |
| It names the other's key | Sound, but the sender must look up a number, and the approver is still fooled. |
| **It binds to its own key's trade. Anyone else must have been able to read that** | Chosen, and the only one built. One flag allows a colleague's trade. With the flag, or at an approval, the ref must have been used. |

**With it.**

- A `REDEEM` under a ref that a `with` named went ahead, and the payment for it ended. Now neither does. The refusal doesn't await its turn, so in a backlog it can go by a link that is about to end.
- A trade that was turned down gave no notice, so its partner waited until it lapsed.
- Any user could hold a closing leg for 60 days, and so waive the debt. To have the hold await approval would delay the urgent hold of an opening leg, since a backlog may decide which it is. So the leg never lapses.
  A claim still does, or a hostile issuer could fill a seller's room for good. Its hold needs approval.
- Par was 100 minor units, and so 100 yen. It is now one unit of the currency.
- We suspected that the budget could decide a tie between claims. It was worse: a hold just after a record time, ahead of the clock, put the claim on hold too, and a cancellation lost it. Such a request now awaits its turn.

**Cost.** One bit in a schedule, and four bytes of padding in an open instruction. A settlement is remembered under its ref plus its user, so that list is no larger.

**Tests.** The scripts `links-and-keys`, and the last cases of `claims` and `repos`, in `internal/ledger`.
