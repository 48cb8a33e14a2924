# Bug 471: an approval outlived its draft

**Found by** an independent model-run test of authority and keys.

**How it showed.** An amendment took effect though its draft had been voided, had expired, or was signed with `--send-later`.

**Cause.** Those three belong to the carrying instruction. An approval signs only the amendment, which any member could carry again for a week.

**Fix.** From version 3, approvals end a day after the serial, and voiding a draft's ref withdraws them. `cosign` refuses a draft that shows an earlier expiry, `--send-later` is refused, and `void` fails if the amendment was accepted first. Signing an expiry was the other way, but would change the handovers that every verifier reads.

**Cost.** Voiding one draft also withdraws that operator's approvals of earlier ones. The state gains a time for each such member, for a day.

**Test.** `TestAnApprovalEndsWhenItsDraftIsVoidedOrExpires`, `TestAnAmendmentsDraftPromisesOnlyWhatItsApprovalsKeep`.
