# A model-run review of the commands, and of the upgrade to version 4

It covered bugs 655, 681, 715, 724, 728, 731, 735, 736, 738, 739, 741 to 743, 754, 761, 764 and 830.

## Found

- [850](bugs/bug-850-mending-terms-dropped-the-unit.md), [851](bugs/bug-851-a-repeat-set-an-address-back.md) and [852](bugs/bug-852-a-settled-file-failed-like-a-refusal.md), all mended.
- The changelog didn't say that observers and gateways of 0.2 stop working in version 4, that `verify` of 0.2 refuses a new statement with shared cash, or that an export's `cursor` column has moved. The manual described only version 3's restoration of an operator's key.

## Left as it is

- **The same amendment with another operator's key first is new.** Refs are each member's own, for `reinstate` too. To look the ref up under every signer would refuse operators who each number their refs from G-1. The manual says to keep the order.
- **A bond that was issued in fractions before version 4 needs the gateway's flag** until its issuer registers the unit. Nothing on the ledger tells it from any other bond, so the only alternative is to refuse every older bond. It is a listed limit.

## What held, on real processes

| Tried | Result |
|---|---|
| Four validators of `76608ced`, two with remote ledger nodes and one with a standby, an observer and a gateway, taken through a rolling install and the upgrade | 595 single transfers and 76,000 lines of files, by old and new desks: none failed, none waited over 1.5 s, and the positions added up. A trade that the old gateway had held was released by the new one. |
| Two changes of stakes in between, with one validator down: a new validator beside an old ledger node, the reverse, and a new standby taking over from an old ledger node | Both came into force. The upgrade waited for the last old ledger node, and the log named it. |
| The same with desks, observer and gateway left on 0.2 | They stop at the upgrade, and lose nothing. |
| Going back to `76608ced` in version 3, for validators, observer and gateway | It works. |
| Cut-offs in Tokyo on a network in UTC, across both, with a relay restarted and an observer | Each took effect at its minute. A change of summer time was not tried. |
| An objection while the list with an announced key waits, and then a whole restoration | The key got its seat only when restored. A repeat brought no list back. |
| Two gateways trading a bond in hundredths, with no flag; a timely and a late `AFTE`, also after a lost state | Right. |
| `token --curl` at its node, and at another | The second is refused before anything is sent. |

## Changed tests

| Test | Judgement |
|---|---|
| The stories `change-not-ready` and `sleeper` | Confirmed. An operators' change now waits for its new relays, so convictions play the old scenes, with the same bounds, and a new scene has the wait. |
| `TestAfterAFalseReadyTheChainWaitsOnlyUntilANewRelayHasTheLedger`, removed | Confirmed. It required the start that bug 681 forbids, and that bug's test now goes on to the handover. |
| `TestAChangeThatIsNotReadyHoldsUpNoUpgrade`, the operators' series, and the tests of amendments that are run again | Confirmed. The series play both versions. |
| The gateway's random sequences | Confirmed. `INVL` is allowed only for a late link of an instruction that the ledger never had. |
| Three fault tests that keep version 3's draws | As strict as before. With version 4's draws they fail, which is listed under bugs 272, 522 and 689, and not traced. |
| The seeds of bugs 733 and 734 | **Weaker.** Both pass now, with no fix, so neither bug has a test that shows it. 700 new seeds with changes and few refs broke no promise. The two were marked `MayFail`, which passes on any failure, and now fail on any but their own. |
