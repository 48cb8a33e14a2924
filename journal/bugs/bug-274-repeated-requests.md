# Bug 274: repeated holds and releases

Three repeats got past the gateway. Two could deliver bonds. All are mended. Each has a test in `internal/desk/gateway/repeats_test.go`.

## A release without a header (mended)

Release, hold, and the same release again: the trade settled. The bytes of a repeat and of a true second release are the same, so one of the two must be treated wrongly.

| Option | Price |
|---|---|
| Count it as new, as before | A repeat delivers bonds, for good. |
| Take the file's name as its id | A repeat under another name still delivers, and files from `read` have other names. |
| Give all such releases of a trade one ref (chosen) | A true second release is rejected, and the text says to add a header. The first may now need an archive, as one with a header does. |

## A possible duplicate behind a repeated instruction (mended)

A release that is marked `PssblDplct` was let through if the gateway had seen its trade's whole life. It took an entry with a message as proof of that. But when a day is fed in again during a replay, the repeated instruction gets such an entry too. The release then lifted a later hold, and the trade settled.
Now a trade that is entered before the replay has caught up counts as perhaps released. And when an instruction turns out to be a repeat, such a release behind it is refused.

## A hold after lost state (mended)

A hold's ref had a recent height, so that it never waited for an archive. So only the gateway could tell a repeat, and only once it had read the first. This and bug 276 had one cause, which [marks](../marks-on-requests.md) remove.
