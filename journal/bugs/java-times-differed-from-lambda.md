# Java's times and optionals differed from Lambda's

**Found** as a lead in [the first comparison](../java-event-binding.md), which lacked Jackson's modules for these types.

**How it showed.** AWS's runtime client (9f9998d5) was compiled outside the project with the Jackson that it ships, 2.18.9, and both modules. Of 107 new cases, 70 differed.
The 92 earlier ones kept their outcomes, but for one that needs the real `ScheduledEvent`. Nothing ran on Lambda itself.

- A result's `Instant` was ISO 8601, where the client writes seconds. A caller that worked with Lambda got another type.
- An `OffsetDateTime` kept its offset, where the client converts to UTC, so a handler could compute another date.
- A handler that returns `Optional<Seat>` showed the properties of a subclass, which the client leaves out.
- Numbers, lists of fields, `ZoneId`, `OptionalInt` and streams failed, and a null for an `OptionalInt` stayed null.

**Cause.** The bootstrap used each type's `parse` and `toString`.

**Fix.** `Times.java` has the module's forms. `TestJavaBootstrap` has 108 cases with the client's outcomes, and passes.

**Cost.** A function that is built again returns numbers and lists where it returned ISO 8601. ISO 8601 is still read.

**One difference is kept.** By its source, Jackson reads a duration of -1.5 as -0.5 s, although it writes -1.5 s as -1.5. The bootstrap reads -1.5 s.
