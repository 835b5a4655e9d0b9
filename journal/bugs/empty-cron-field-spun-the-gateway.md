# A schedule with an empty field took seconds of a gateway's CPU

Found by an independent tester (a model) of the guards. `, * * * * *` was refused as never due, after 5.3 s.

**Cause.** The parser takes a field of commas for an empty set, and the search then tests every second of five years.

**Fix.** Such a field is refused before the search. Every other field selects a value, so the search skips whole days for a date that never comes.

**Test.** `TestScheduleWithAnEmptyFieldIsRefusedBeforeTheSearch`.
