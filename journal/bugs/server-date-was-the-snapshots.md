# A fresh server's responses had the snapshot's time as their date

Found by an independent tester (a model). uvicorn caches its `Date` header and renews it on a timer, so a copy's first responses were as old as the deploy, and expired for a cache.

**Cause.** The gateway passed a function's `Date` on.

**Fix.** It drops that header and sends its own. `TestDateIsLeftToTheGateway` fails without it. **Cost.** A function cannot choose `Date`, and the repeat of a request has a new one.
