# Bug 40: a cosigner was not shown all that an upgrade changes

**Found by.** The review of the desks' and operators' commands.

**How it showed.** On a machine without the newest handovers, a draft that put `ref_window_ms` back to its first value showed only its other change.

**Cause.** An upgrade sets every parameter, and its description listed only those that differed from the reader's own epoch.

**Fix.** The description gives every parameter: first those that differ, and then the others, with the number of the epoch that they were compared with.
The first fix missed `cosign --json`, which gave an amendment only as bytes. It now has `amendment_in_words` too.

**Cost.** An upgrade takes a line for each parameter, also in `tidewater governance` and the console.

**Test.** `TestACosignerIsShownEveryParameterOfAnUpgrade`
