# The events of many functions took every slot

Found while checking the fix for [waiting backlogs](waiting-backlogs-saturated-the-stores.md) with 1,000 functions on 200 slots: 1,999 of 2,000 requests of another function got 429.

**Cause.** Events leave an eighth of the slots free, except that each function could always use one, so that an overload would not expire its events. With more such functions than slots, the exception covered the whole cell.

**Fix.** The exception holds for half of that eighth at most, and for one slot at least. The functions get those slots in the order of their due times.

**Tests.** `TestEventsOfMoreFunctionsThanSlotsLeaveRoomForArrivals`, and `TestEventsOfEachFunctionAdvanceBesideAnOverload` for what the exception is for.
