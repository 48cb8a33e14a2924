# Bug 95: an amendment could not be cosigned offline, mistyped subcommands succeeded, and the guide's observer had the wrong home

**Found by.** The review of the desks' and operators' commands.

**How it showed.** `cosign` of an amendment needed the network, and an archive. `keygen validatr` exited with 0. The guide put an observer's home in `./observer`, where the systemd unit doesn't look.

**Cause.** The cosigner becomes an amendment's sender, so nodes were asked about its random ref. Below the root, cobra answers an unknown subcommand with the help.

**Fix.** Nothing is asked about an amendment's ref. Both programs refuse unknown subcommands at every level. The guide makes the observer's home in `/var/lib/tidewater`.

**Test.** `TestAMistypedSubcommandFails`, `TestTheGuideMakesEachHomeWhereTheUnitLooks`, `TestADraftIsWrittenAndCosignedOffline`.
