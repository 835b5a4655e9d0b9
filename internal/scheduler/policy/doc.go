// Package policy decides where invocations start. It performs no I/O and reads no clock: callers pass
// the time and receive commands through interfaces, so a simulation runs the production logic.
//
// Placement has two levels. A Fleet, on each store, picks a cell from pushed summaries. A Cell, on
// that cell's scheduler, picks a host. A Cell counts its own unacknowledged reservations, so it never
// offers one slot twice; the host still has the last word, which makes a second scheduler harmless.
//
// No type here is safe for concurrent use.
package policy
