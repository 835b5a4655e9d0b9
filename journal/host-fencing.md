# Slots and fencing on a host

## Problem

Reservations come from a scheduler and releases from a shard leader, over different connections, with
retries, hedges and failovers on both. The ledger moves an invocation at once when a host rejects it, so a
rejection has to be final.

## Decisions

- **The first release decides.** A run or a rejection leaves a tombstone under a 128-bit hash. Tombstones
  expire by a clock that stops while the process is paused, so a pause cannot expire them all just before
  the delayed messages arrive. The key was first the run ID alone. An invocation ID that is used again after
  its result expired then met the old tombstone and never ran, so the key now includes the reservation ID.
- **A release can overtake its reservation.** It takes any free slot, and the pool remembers the ID, so the
  late reservation takes none.
- **Memory is measured, not summed.** Copies share nearly all their pages: 200 sandboxes with a limit of
  512 MB each would count as 100 GB and use well under 1 GB. The host watches `MemAvailable` instead.
- **Platform time is not the handler's.** Page stalls are counted per version, since mapping a faulting
  thread to its sandbox would cost a lookup in `/proc` per fault. That can lengthen another copy's timeout,
  so the credit is capped at a minute.
- **A host declines a build before the bundle is sent.** The full-disk test failed when a deploy's three
  tries all drew the full host out of two. The bundle is a stream that cannot be replayed, so the gateway
  could not move on by itself. The host now checks its queue and disk first, and the gateway asks the next.
- **A hook that hangs is the function's fault.** It first ended as a platform error after 60 s, six times
  over. Elapsed time cannot tell it from a restore on a starved machine, and calling that a timeout would save
  a wrong result. So the bootstraps announce when the function's hooks begin, and only then does its timeout run.
- **Closed versions stay cached.** Hosts first reported only their 32 open versions, while preseeding 6,000
  versions on 2,000 hosts puts about 190 on each. The gain from reporting the rest was not measured.
- **Pauses are sampled every 10 ms while a run is active.** The threshold was 150 ms, and a handler that needs 1 s of its 2.5 s got
  a saved timeout on a host that was stopped for 80 ms in every 100. `SIGCONT` would show such a pause, but not one of a cgroup or a
  virtual machine. A handler that watches its own deadline gains nothing from an extension, so its late error after a stall runs again.
