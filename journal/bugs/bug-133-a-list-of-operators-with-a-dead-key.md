# Bug 133: a waiting list of operators brought in a replaced key, and locked governance

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** A list of two operators, of whom both must sign, was accepted. One of them, not yet an operator, ran `replace-key`, which ended without a word, and destroyed its old key. The list came into force with that key, and no amendment could be made again.

**Cause.** As in bug 20, the list was checked only when it was accepted. It could also put back the old key of a present operator whose new one had come into force first. And `replace-key` looked only at the epoch in force.

**Fix.** When a member gets a new key, and when a change starts, the ledger retracts every waiting list that would bring in a replaced key. A change that has started can't be retracted, so `replace-key` looks at its epoch, and replaces the key there.
A list that leaves an operator the key that it has in the table stays. Otherwise one operator could undo a new threshold, and its own removal behind that, merely by revoking its key.

**Cost.** A retracted list must be signed again, and so must an amendment behind it that counted on its operators or its threshold. So a member can delay a list that names it, as it could already by replacing its key just before the list was handed in. It can't delay one that leaves it out, if the present operators sign that.

**Test.** `TestAListOfOperatorsNeverBringsInAReplacedKey`, `TestAMemberThatReplacesItsKeyWhileItIsAppointedIsLeftWithNoDeadKey`
