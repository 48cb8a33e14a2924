# Bug 767: two fixes had lost their tests

**Found by** a model-run review that undid fixes one by one.

**How it showed.** The script `bug-405` passed without its fix. So did all of the client's tests without the second half of bug 488's.

**Cause.** Once the clock made up for missed cycles, the script's two blocks were a stall, and its expected output was rewritten to match. No test had a limited user that finds no ending.

**Fix.** The script has a closing block, so that its last call is one. The old case stays beside it.

**Test.** The script `bug-405`, with a mutant, and `TestALimitedUserThatFindsNoEndingIsNotToldThatThereIsNone`.
