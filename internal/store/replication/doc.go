// Package replication runs the store's Raft groups: the catalog, the ledger shards, and an internal
// directory group that lists the stores and places the replicas.
//
// # Guarantees
//
// A command whose Propose succeeded is on the disks of a majority of its group's replicas. It survives
// any one store being killed, paused or cut off, or returning with an empty, rolled-back or corrupted
// disk, and it survives a power loss of all stores. A store never trusts its disk after a start: each
// replica first polls its peers (recovery.go). Before that, the store verifies its database
// (verify.go; the buckets of a large one by their index, bucketindex.go), and replicas keep comparing the checksums of their states (comparison.go).
// A read that misses a record which the database has lost stops the store (keycopies.go).
//
// # The rule of evidence
//
// No store leads, answers or causes another to discard data on the evidence of its own disk alone, whatever
// membership that disk remembers. When replicas disagree and nothing proves which is right, all keep their
// data and the status says so. The rule has these applications:
//
//   - A store starts only when every store that its flags list is in its directory or has answered
//     (bootstrap.go). A start without any other store begins a new cluster identity, so the two
//     histories of a copied disk reject each other instead of overwriting each other. A store whose flags
//     list no other is never a member of a larger cluster (growth.go).
//   - An empty disk founds no group (founding.go). One whose replicas are all lost has no leader until an operator
//     accepts the loss (lostgroups.go), and neither has one in which a quorum is lost (lostquorum.go).
//   - A replica votes only when the other voters have bounded what it may have forgotten (recovery.go).
//     A timeout moves replicas, but only an operator ends that wait.
//   - Stores of different bootstraps or restores reject each other (identity.go).
//   - A replica with a commit that its group lacks is neither replaced nor deleted (lostcommit.go).
//   - A state serves requests only after its checksum was compared with those of the other replicas. One
//     that differs is replaced only by a leader that has every one of its records (comparison.go).
//   - A damaged database is deleted only when intact stores of its own cluster hold every group (damaged.go).
//
// An I/O error other than a full disk panics, because a state machine cannot be told that a read
// failed without risking a wrong answer. A full disk blocks writes until there is space again, and the
// store gives up its leaderships meanwhile.
//
// # Goroutines
//
// One event loop owns the Raft state of all groups and never waits for a write or for the network.
// It hands work to:
//
//   - one logWriter, which syncs the appends of all groups together;
//   - one applier per group, which runs the state machine on a write-back cache and saves that without a sync;
//   - one peerLink per peer, which batches the messages of all groups into one stream.
//
// Proposals of all groups leave together, in rounds (rounds.go).
//
// Logs and states share one Pebble database. Its single write-ahead log makes the disk after a crash
// a prefix of the writes, so a state is never ahead of its log.
package replication
