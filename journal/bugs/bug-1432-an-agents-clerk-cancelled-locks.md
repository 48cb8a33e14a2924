# Bug 1432: any user at an agent's firm could cancel its locks

**Found by** independent model-run tests of rights and of the rules.

**How it showed.** A clerk with only the account PETTY, and no limits, ended two other members' locked trade.

**Cause.** A request is judged by its target's accounts. The agent has neither, so it signed for none.

**Fix.** From version 5 the agent signs for all its accounts. Version 4 keeps the old rule: a relay would have to look up the target, and its answer would tell a stranger which trades are open.

**Test.** `TestScripts`, in `locks`.
