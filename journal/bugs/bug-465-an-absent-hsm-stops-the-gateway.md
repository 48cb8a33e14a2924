# Bug 465: an absent HSM stops the gateway

An independent model-run test of outside services found it. After a token had been away for 5 s, the gateway signed nothing until it was restarted. A token that didn't answer defeated `--timeout` and SIGTERM.

**Cause.** A module may keep its list of slots until it is initialised again. No call had a deadline.

**Fix.** If a new session doesn't help, the module is restarted. A call runs beside its caller, who gives up after 10 s. A PIN that has become wrong is read again from its file.

**Cost.** All keys of a process take turns. A signature may take 10 s at most, and a silent token can still delay `--timeout` or SIGTERM by that much.

**Test.** `TestAKeySignsAgainOnceItsTokenHasReturned`, `TestNobodyWaitsForATokenThatIsSilent`, `TestAChangedPINIsReadFromItsFile`.
