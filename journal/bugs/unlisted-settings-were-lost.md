# SET seed was lost in a copy

Found by an independent tester (a model). It was seen once. By reading, `SET session_authorization` was lost too.

**Cause.** `pg_settings` lists neither, and the search of statements looked only for other spellings.

**Fix.** Both names are session state, in `SET` and in `set_config`.

**Test.** `TestConnectionWithoutAKnownEquivalentIsABarrier`.
