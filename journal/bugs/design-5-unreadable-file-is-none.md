# design-5: `restore --config` took an unreadable `cluster.toml` for none

**Found by** a reading of the code for classes of mistake.

**How it showed.** The old directory's file had a typo. The restore said nothing, and a till that was revoked after the backup read a new customer's email.

**Cause.** Three reads of that file, and one of the secrets, ignored their errors.

**Fix.** Only a file that is not there counts as none. Any other failure ends the restore before it writes anything. If it makes new secrets, it says so.

**Tests.** The case `design-5`.
