# Whatever loosens needs a ref

**The problem.** The manual says that any command can be run again. Some made up a ref for each run, on the view that they do no harm twice. That holds only if nothing was decided in between: see [bug 735](bugs/bug-735-a-repeat-undid-a-later-decision.md).

| Command | A repeat could | Now |
|---|---|---|
| `release`, `modify` | lift a later hold, or allow parts again | needs `--ref` |
| `user add`, `user policy` | undo a demotion, or a stricter policy | needs `--ref` |
| `add-validator`, `set-stake`, `set-operators`, `upgrade` | bring back what was retracted or undone | needs `--ref`, or `--after` |
| the list that `restore-key` sends | the same | its ref follows from the restoration's |
| `hold`, `cancel`, `user revoke`, `total`, `convict` | only stop something, or read | no ref, since these are typed in a hurry |
| `rotate-keys` | make newer keys, or set the validator's own address back | no ref: a validator has no history to check one in. To go back to an address takes `--after`: [bug 851](bugs/bug-851-a-repeat-set-an-address-back.md) |
| `permit`, `token` | write another file, which lasts longer | nothing is sent |

**A ref made from the terms** would have broken no script. But then a second release that is meant, after a second hold, gets the first receipt and status 0 while the trade stays held. The command can't tell the two apart, so the desk has to.

**An amendment's ref.** The instruction that carries an amendment can't have it. Each cosigner sends that anew as its own, and the ledger reads the serial from its ref when an approval is withdrawn. The options:

- Require `--after SERIAL`. It is safe, and stays for offline drafts. But a script would look the serial up on each run, which defeats it.
- Put a ref in the amendment. That changes what leaves verify, and mends nothing before version 4.
- **Use the ref for a `RESERVE` whose target has the amendment's serial and hash.** A repeat reads that receipt, and builds the same amendment or none. It works in every version.

That replaced the code which guessed whether an earlier amendment "still stands". It costs one more block, and a draft under a ref can't be written in a stall.
