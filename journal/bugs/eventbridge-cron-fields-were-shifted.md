# An EventBridge expression ran 60 times as often

Found by two independent testers (models). `0/5 * * * ? *`, which on EventBridge means every five minutes, ran every five seconds.

**Cause.** Six fields begin with the second here and with the minute there, and the parser takes `?` for `*` in any field.

**Fix.** A deploy or update refuses `?` outside the two day fields, which catches every EventBridge expression. Shards still accept it, because they would silently drop a stored schedule that fails to parse.
Such a function therefore keeps its shifted schedule, and its next update must correct it.

**Test.** `TestEventBridgeScheduleIsRefusedButAStoredOneStillParses`.
