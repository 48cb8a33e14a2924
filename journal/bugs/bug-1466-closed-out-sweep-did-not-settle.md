# Bug 1466: a closed-out sweep was said not to have settled

**Found by** an independent model-run test of the clients and the desk's commands.

**How it showed.** `submit` counted it as refused, though it had moved cash at a cut-off.

**Cause.** A list of the endings that a standing sweep can have lacked the newest.

**Fix.** `MayHaveSwept` lists the refusals that a sweep gets as it enters. Any other, and so any new one, may come after cash has moved.

**Cost.** None.

**Test.** `TestWhatDesksAreToldHasMovedIsTheChangeOfPositions`.
