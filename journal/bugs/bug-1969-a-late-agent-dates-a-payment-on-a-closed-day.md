# Bug 1969: a late agent dates its payment on a closed day

**Open.** Found by an independent model-run test of the connectors. Release 0.3 used its own clock's date, which could be closed too.

**How it shows.** Bonds lock on a Friday while the agent is down, and it starts on Saturday. Its `pacs.009` is for that Saturday. A payment system may reject that, and the lock then awaits the owner's word. Nothing is paid wrongly.

**Cause.** The agent takes the date of the newest block, and doesn't move it on to a business day.

**No fix has been tried.** The next business day would be wrong for a trade that locks on a closed day, as one without a date may, and is paid on a system that is open then. And the agent doesn't read added holidays.

**Test.** `TestALatePaymentIsDatedOnABusinessDay` is expected to fail.
