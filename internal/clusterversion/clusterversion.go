// Package clusterversion numbers the formats that stores keep: commands, applied state and backups. A binary
// opens the data of every version up to its own, and marks it with its own.
package clusterversion

const (
	// Initial is the version of data without checksums.
	Initial = 1
	// V2 added checksums, results in parts and the listing index.
	V2 = 2
	// V6 put the version into every command.
	V6 = 6
	// Latest is the version that this binary writes.
	Latest = V6
)
