# field-20: a renewed certificate was never read again after one failure

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** A renewal wrote a key that the server could not read. Once its mode was mended, the server still showed the old certificate.

**Cause.** It noted the files' times although the read had failed, and `chmod` does not change those.

**Fix.** It notes them only after a good read, and logs each failure once.

**Test.** `field-20`.
