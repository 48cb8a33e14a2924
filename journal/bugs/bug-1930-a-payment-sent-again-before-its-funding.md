# Bug 1930: a payment that is sent again before what funded it is refused for good

**Found by** an independent model-run test of the fix of [bug 1496](bug-1496-stopped-trades-settle-as-a-restart-begins.md), which caused it.

**How it showed.** A dated payment to a desk settled, and the desk paid that cash on. A restart undid both, and put off the first. The desk sent its file again at once, as the manual said, and the line was `short of cash`.

**Cause.** Open trades are put off for 30 minutes, and new instructions are not.

**Fix.** During the pause, the commands that send and `serve` look before they sign. They send nothing if new lines that can't wait would overdraw a position, while a trade or a payout that would bring the member that asset only awaits the pause's end. The status is 3, or 503, and the message names that trade and the time. The refs stay free, so the same command pays once the funds are back. It needs no receipts, and no guess at which lines are old: a line that is covered goes at once. The ledger is unchanged, so bugs 1496 and 1839 stay mended.

| Option | Why not |
|---|---|
| The ledger has a short transfer wait for the pause's end | It would have to keep that time, and give plain transfers a date. Most would expire first, and that uses the ref too. |
| Put off every new transfer | The network would stand still for 30 minutes more. |
| Relays turn away what is short | An envelope goes in whole, and one line may fund the next. |
| Hold back whatever is short | A file whose lines fund each other would wait for no reason. |

**Cost.** For a week after such a restart's draft, a program that debits reads the newest block once, and at first the restart's first blocks. In the pause each run or request also reads its refs and positions, and if one is short, its trades and payouts. One short line holds back its whole file. The file's own credits are not counted.

**Open** for the gateway, for programs that sign for themselves, and for release 0.3's commands. They have only the manual's step. So has a line that is funded by a trade which its own file matches or releases, as an independent model-run test showed: that trade is put off only once the file has gone. To count every alleged side would hold back files for half an hour whose counterparty has sent its side anew. So has a line that another member's lost payment had funded, as in release 0.3, and one whose funds the pause has pushed past a cut-off.

**Tests.** `TestAfterARestartNothingIsSentWithoutItsHoldOrBeforeItsFunds`, on real processes. `TestAfterARestartWhatWasRefusedOrCancelledStaysSo` checks the advice. `TestAPaymentThatIsSentAgainAtOnceIsNotRefusedForWhatARestartHasPutOff` sends straight to the ledger, and is marked as open.
