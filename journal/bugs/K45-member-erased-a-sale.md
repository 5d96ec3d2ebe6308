# K45: a `member` erased another device's sale

**Found by** the review of known bugs and limits.

**How it showed.** One `remove` by a member took a till's received sale out of the books.

**Cause.** A built-in role may write every key. [Refusing the group](../decisions/members-and-the-books.md) would have blocked the outbox of a library that had already saved it, so servers only raised an alarm.

**Fix.** One check, `Roles::check_others_rows`, in two places. The library refuses the edit before it is saved. A server puts such a group into quarantine, as it does a sale that no seal proves, so the outbox is delivered and the sale stays. Archiving and erasing are as before.

**Cost.** An app that removed such rows as a member now gets `Error::Forbidden`. With an earlier library, its later uploads wait in quarantine until an operator decides, and accepting them carries the removal out.

**What is left.** A tampered `operator` can pose as `archive`. A cluster that defines no role that only creates the books does not know which keys those are.

**Tests.** The case `K45`, and `safe_roles::a_built_in_role_neither_erases_nor_rewrites_anothers_sale`. That replaces the test which expected the removal to be merged, and still checks the alarm and its line in the log.
