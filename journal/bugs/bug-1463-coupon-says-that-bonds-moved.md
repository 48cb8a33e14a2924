# Bug 1463: a coupon's receipt said that the holder's bonds had moved

**Found by** an independent model-run test of the clients and the desk's commands.

**How it showed.** `moved(receipt)` gave 5,000 bonds for an `INTEREST`, whose quantity is only the holding. With shared cash the ledger itself wrote that as `moved_quantity`.

**Cause.** Both clients took a settled instruction's own figures, whatever its kind.

**Fix.** They go by [the table of effects](../effects.md), and so do printed receipts and `serve`'s events. From protocol version 5 the ledger leaves the holding out.

**Cost.** A receipt's file says exactly what its proof does, so up to version 4 that of such an `INTEREST` keeps `moved_quantity`.

**Test.** `TestWhatDesksAreToldHasMovedIsTheChangeOfPositions`, and TypeScript's `moved.test.ts`.
