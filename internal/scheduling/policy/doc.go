// Package policy decides whether an invocation may start, and hands that decision out ahead of time as credits.
// Package placement chooses the hosts.
//
// A credit is the right to start one invocation of one version on one host. A scheduler's Cell grants credits
// from what its hosts report, and a store's Fleet keeps a small pool of them for each version. The states are:
//
//	granted -> pooled -> taken by an invocation -> claimed or rejected on the host -> settled by its report
//	           pooled or taken -> returned, or expired at the scheduler -> settled
//
// The invariants are:
//
//   - Until it is settled, a credit counts against its host's slots, memory and CPU, so one scheduler never
//     offers a slot twice. A report settles a credit only with a load that includes its run.
//   - A credit is a hint. The host has the last word, and a rejection moves the invocation at no other cost.
//   - Spare credits, for which no invocation waits, exist only in a cell that is far from full.
//
// The package performs no I/O and reads no clock, so a simulation runs the production logic. No type is safe
// for concurrent use.
package policy
