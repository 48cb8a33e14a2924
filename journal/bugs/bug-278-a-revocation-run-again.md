# Bug 278: a revocation that was run again gave no receipt

`user revoke --name` looks the name up among the users that are not revoked. So once it had settled, the same command said that there is no such user. The outside checker found that, when it killed the command and ran it again.

If there is no such user, the command now asks what has used its `--ref`. If that is a revocation, it sends the same terms again, and gets the first receipt. Without a `--ref` each run is a new instruction, and the error stays.

**Test.** `TestAFirmsDayWithUsersAndItsRootInAnHSM`
