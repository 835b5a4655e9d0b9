# psycopg's `prefer-standby` failed in every copy after a promotion

**Found by** an independent tester (a model) of the clients. With one host, whose standby became the primary, five of five copies got "server is not in hot standby mode".

**Cause.** psycopg 3 turns that option into two attempts, and libpq knows only the first, which demands a standby. [Several hosts](copy-did-not-fail-over.md) had the same cause, and only they were recognized.

**Fix.** The option makes psycopg's open connections barriers. It is the only other parameter that `conninfo_attempts` of 3.3.3 rewrites, apart from the address.

**Test.** `TestConnectionWithoutAKnownEquivalentIsABarrier/prefer-standby`.
