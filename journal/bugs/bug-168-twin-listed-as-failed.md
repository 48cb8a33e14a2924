# Bug 168: a statement listed as failed what had settled as a twin

**Found by.** A tester of the clients, on real processes.

**How it showed.** A payment expired, and settled when it was sent again with `--renew` or from a standby. Both parties' statements had its movement, and also a row that said it had failed. So they had for a copy that lost to its twin as `ref already used`.

**Cause.** The statement matched copies by terms that include the signing time, and only after `expired`.

**Fix.** It leaves out a copy that got either outcome if another with the same ref and terms, and any signing time, got in during the period.

**Cost.** Drawing a statement keeps a hash for each instruction of the period. A statement knows only its period, so a copy whose twin got in outside it is still listed, as the guide says. That row is true: this copy ended in the period, for that reason, and moved nothing. The twin's movement is in the statement of its own period, so each statement is complete and adds up. And a twin may be sent at any later time, so to heed it would make the statement of a closed period change.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer. So a ref has one outcome, and a statement one row for it.

**Test.** `TestEachRefHasOneAnswerHoweverItIsSent`, `TestEveryStatementClosesAsTheLedgerStood`.
