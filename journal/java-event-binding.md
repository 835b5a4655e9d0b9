# Java's events and handlers follow AWS's runtime client

**Problem.** The bootstrap imitated Jackson's defaults from memory, but AWS's client configures Jackson differently, and has its own rules for handlers.
A tester found five differences, two of which let a caller set a price.

| Option | Result |
| --- | --- |
| Ship AWS's client | It polls through a native library, and is not in a package registry that the build reaches. |
| Embed Jackson | Three foreign jars in the program, and their class loading in every copy's first invocation. Not built. |
| Patch each difference | The comparison below shows that the five were a small part. |
| Compare with the client, and follow it | Chosen. |

**Method.** `aws-lambda-java-libs` (9f9998d5) was compiled outside the project with Debian's Jackson 2.14; it ships with 2.18. Its modules for `java.time` and `Optional` were not
available and were replaced by empty ones, so those types were compared [only later](bugs/java-times-differed-from-lambda.md), and nothing ran on Lambda itself. `EventHandlerLoader` then ran the handlers and events of
`internal/bundle/testdata/java`, and its outcomes are the last column of `cases.tsv`. The one exception is a class with conflicting setters, which fails every invocation there and the deploy here.

| Comparison | Cases | Differed before | After |
| --- | --- | --- | --- |
| `cases.tsv` | 92 | 54 | 0 |
| AWS's sample events in its real classes, each in the class that reads most of it | 78 | 10 | 3 |

Of the last three, `S3Event` is refused, and in two a member that AWS's client drops for its letter case (`xAmzRequestId`, `physicalname`) arrives.

**Decisions.**

- **Names match exactly.** Ignoring case was documented, but `{"ROLE": "admin"}` then passes a proxy's check of `role` and sets that property only here. Functions that relied on it must rename members.
- **AWS's event classes** keep the loose match, now also across hyphens, and read dates as seconds. That one rule covers all of the client's renamings, so no table of them is kept. S3's classes have no setters
  and are refused, as is a result that the client would rename, and a `CustomPojoSerializer`, which was silently ignored.
- **A tie between overloads is refused**, because the order of `Class.getMethods` decides it on Lambda.
- **Jackson's coercions apply**: 2.9 becomes 2 in an `int`, an unknown enum constant becomes null, and one value a list of one. They were errors here. Strictness is better design, but a handler must behave as it does on Lambda.
- **A result has only the properties of its declared type.** The wrong guess was that this holds only for a bean at the top: the client also applies it to the elements of a returned list, map or array.
- Results with `java.time` values first stayed in ISO 8601, and now follow the client too.
