# A second reading of the fixes around a restart

A model-run review, by a reader who wrote none of them. Bugs 910 to 915 and 925 to 929 were mended by their finders, and nobody had read those fixes.

## The TypeScript test that changed

`37f3865a` left `restarts.test.ts` as strict as it was. The feed's new signal fires only when the test has timed out, and an abort is not the `UnconfirmedRestart` that it asserts. The running client still learns of the restart by itself: only the port of each call is changed. No other test keeps an address across a devnet's resume. Those in Go hold their ports through `devnet.Found`, or read `addresses.csv` for each command.

## The fixes

| Bugs | What we looked for | Found |
|---|---|---|
| 910 | A proof that skips `checkRestarts`: statements, pages, authorisations, the console | Nothing |
| 911, 912 | A way to submit without the header's check | Nothing: `Settle` has it too |
| 913 | A link that loops, and a row with a damaged id or time | Each is a clear error |
| 915 | A cursor at the common height itself | **It was accepted.** If that height is odd, its results are in a block that was given up, as bug 913 found for `restart lost` |
| 914, 925, 926 | A kept block or a base that no certificate leads to | Nothing. Signers still take the drafter's word for how far back the chains parted |
| 927 | A halt that ends when an old restart's file comes back | Nothing |
| 929 | An old draft's deadline that is kept | It is, if every validator is then restored from a backup that is older than that draft. `--wait` overrides it |
| 757 | An outcome that is dropped, a mark that is missing, or a client of ours that can't take an abridged answer | Nothing |

The cursor's hole was closed with bug 931.

## Bugs 930 and 931, on real processes

A devnet of four validators with `refs_kept=32` went through the manual's restart from backups twice, once in version 4 and once as `76608ced` had founded it, in version 3. Nothing broke.

| Tried after each restart | What happened |
|---|---|
| Drafts that last 83 days were cosigned on the lost chain, one with `--send-later`. Their refs were used on the kept chain, and 400 others after them. Then the drafts were submitted | Each gave the first receipt, and the positions were right. Only one draft in each version had a `checked` above 0: 2⁴⁰ and a height of the lost chain, against a use 90 heights lower |
| A new draft, and a `hold` with a made-up ref | Both settled |
| `Feed` by curl, with a number and the last count of restarts | Refused. With the new count, or with a low height alone, it was served |
| `export --since`, and `restart lost` | The cursor was refused, and just the lost transfer was listed |
| A gateway whose member had lost nothing | It went on across the second restart, and confirmed each transfer once |

We did not try a fork, an observer, or TypeScript.
