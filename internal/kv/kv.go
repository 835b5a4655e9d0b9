// Package kv defines the storage interface of a Raft group's state machine. It has no dependencies, so
// that a state machine imports neither Raft nor Pebble.
package kv

// A bucket is the records whose keys start with BucketTable and the same big-endian 64-bit ID. Buckets are
// for bulk deletion, and a group should have few. A record leaves a bucket only with the whole bucket, and buckets
// are deleted in the order of their IDs; a replica relies on that to recognize a snapshot that lacks records.
const (
	BucketTable       = 'r'
	BucketPrefixBytes = 1 + 8
)

// DiskTable starts the keys that, like those of buckets, take no memory. They can be deleted singly, and each lookup or write may read the disk.
const DiskTable = 'q'

// Getter reads the records of one group. It is valid only during the call that received it.
type Getter interface {
	// Get returns a copy of the value of key, and whether it exists.
	Get(key []byte) ([]byte, bool)
}

// Reader is a Getter that can also scan.
type Reader interface {
	Getter
	// Scan visits the keys from start up to but excluding end, in order, until visit returns false.
	// A nil end is unbounded. The slices are valid only during visit.
	Scan(start, end []byte, visit func(key, value []byte) bool)
}

// ReadWriter is a Getter that sees its own writes. It copies its arguments.
type ReadWriter interface {
	Getter
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteBucket deletes the records of a bucket without reading them.
	DeleteBucket(id uint64)
}

// UnknownCommand is the result of applying a command that the state machine cannot decode or does not
// know. It stops the store and discards the command's writes, because skipping the command would make
// this replica differ from the others.
type UnknownCommand struct{ Cause error }
