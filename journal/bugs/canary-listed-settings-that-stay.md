# A canary's promotion said that the URL was removed

An independent tester (a model) ran `burst promote --percent 5` and `--percent 0` as the manual does. Both printed `removed url (was "public")`, and the URL stayed.

**Cause.** The command compared the two versions whatever the percentage, although the cap, retries, queue, schedule and the existence of a URL are the current version's for all.

**Fix.** Below 100% those are left out, and a notice says that a full promotion would change them. At 0% nothing is compared. **Test.** `TestCanaryListsOnlyTheSettingsThatTakeEffect`.
