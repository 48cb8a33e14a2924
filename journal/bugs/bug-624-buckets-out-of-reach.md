# Bug 624: a locked bucket, or any over HTTPS from the container, could not be used

**Found by** an independent model-run test of what the programs assume of others.

**How it showed.** A mock of a bucket with Object Lock refused every object. By reading, the container's image had no certificates of authorities.

**Cause.** No upload had a checksum, and the image's base has no such file.

**Fix.** Each upload has `Content-MD5`. The image takes the certificates from the one that builds it.

**Cost.** One pass of MD5 over each upload.

**Test.** `TestAnObjectIsPutWithItsChecksum`. Neither a real locked bucket nor the image has been tried.
