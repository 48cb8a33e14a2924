# Where secret keys are kept

## The problem

Tried as a custodian would, the product failed its first review: every key was a plain file, nothing could sign in an HSM, and the desk's commands built only on Linux with a C compiler.

## Encrypted files

| Option | Why not, or why |
|---|---|
| PKCS #8 with PBES2 | Go's standard library can't write it, and a validator's file holds two secrets and a purpose |
| Our own JSON, with Argon2 and an AEAD | A format that only we can open, to be written twice |
| **The whole file in age** | Go and TypeScript libraries by one author, and `age --decrypt` recovers a key without us |

The price is that the member's number and the public key can't be read without the passphrase. scrypt's work factor is 17, or 128 MiB, and not age's 18, for the smallest validators' sake. The memory is handed back at once: a validator with an encrypted key had 34 MB resident after ten seconds.
A validator reads its keyring again after each block while it lacks a key, so each attempt at a file is remembered, failures too.

Under the race detector one decryption takes several seconds. The first test of a whole day encrypted every user's key, and took 193 s. It now encrypts one.

## Keeping the vote key from the ledger node

The first guess was a systemd credential. That is wrong: every process of a unit can read those, and the ledger node is the validator's child. The options were then:

- two units with two users, linked over loopback. That also protects the signing record, but needs a second configuration and a link key, and a leaf that becomes a relay would have none. It stays available as "a machine of its own";
- Landlock in the child. It lists what is allowed, so each forgotten path is an outage;
- **the passphrase on the validator's standard input,** from a file that only root reads, with the validator marked as not dumpable. It costs one line in the unit.

Run by hand as an unprivileged user, the child's input was `/dev/null`, and the validator's `/proc/PID/mem` and `fd` belonged to root. A rotation while it ran gave an encrypted key that it took up by itself. The units pass `systemd-analyze verify` but for the absent program, and have not run under systemd.

## The HSM

`instruction.Signer.Secret` became a `crypto.Signer`, and signing returns an error. Old programs still compile, unless they call a method of the old type on that field.
We use `miekg/pkcs11` directly, since we need only one mechanism. One session is enough, and each signature is verified before it is used.
The static release can't load a maker's library, so a release has a second, dynamic program.

`tidewater submit` sent 600,000 payments of one member, as a user with a limit, to a devnet of four validators. All shared two cores of a busy machine, by turns:

| Key | Seconds, with reading the file and the last receipts | A second |
|---|---|---|
| SoftHSM2 | 22.5, 23.4, 23.4 | 25,600 to 26,700 |
| A file | 22.7, 21.4, 27.0 | 22,200 to 28,000 |

All settled. The HSM makes no difference, since one signature covers an envelope. No hardware HSM was tried. By arithmetic, one that takes 10 ms a signature allows 100 envelopes a second.

## Windows and macOS

A second program for desks would have copied the command tree. Build tags leave out the node's commands instead, so `CGO_ENABLED=0` cross-builds the rest. Only file locks, owners and the syncing of directories needed a second version. Neither build has been run.
