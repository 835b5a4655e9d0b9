# Uploads with a wrong signature fill a function's share (open)

**Found** as a lead by an independent tester (a model). On a real gateway with 1,024 descriptors, 400 connections uploaded 340 kB/s each to one function with a wrong signature.
Of 101 further signed requests for it, 94 got 500 before their signature was checked. None did for another function, or without the uploads.

**Cause.** A signature covers the body, so `httplimit` charges an unverified request to the function that it names, and aborts only stalled ones.

**No fix has been tried.** A new request could displace the oldest unverified upload, but that must not abort honest uploads under overload. Bearer tokens have their own class.

**Test.** `TestUnverifiedRequestsLeaveRoomForASignedOneOfTheirFunction`, an expected failure.
