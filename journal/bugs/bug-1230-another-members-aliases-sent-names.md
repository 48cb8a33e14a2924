# Bug 1230: with another member's aliases, names were sent openly

A desk concealed only the accounts of the member that its aliases' key names. After `keygen aliases --member 11` at member 1's desk, or with a second member's key at the same desk, every account and client went to the relays by name. Nothing showed it, since the output has names either way.

An instruction that names its sender's accounts is now refused unless the aliases are the sender's. `TestAnotherMembersAliasesLetNoNameOut` failed without that. The bug was in no release.
