// Package clusterversion numbers the formats that stores keep, which are commands, applied state and backups, together with
// the protocol between nodes.
//
// A binary opens the data of every version up to Latest, and can run at each version from Oldest to Latest. The one at which it runs is
// the active version, which transport.Endpoint.GetClusterVersion returns. It begins at Oldest and rises to that of the store directory,
// which only an operator raises. Until then a node of the previous release can take any node's place.
//
// A change that the previous release would misread needs a new version, and three rules:
//
//   - Whoever writes the new command, field, file or message first checks the active version. That includes a field of a message
//     that is stored, because a replica that does not know it encodes it at another position, and gets another checksum.
//   - A state machine decides by the version in the command, never by the active one.
//   - A reader accepts both forms at any time, because nodes learn of the raise at different times.
//
// A release sets Oldest to the Latest of the release before it, and deletes the checks that this makes constant.
package clusterversion

const (
	// Initial is the version of data without checksums.
	Initial = 1
	// V2 added checksums, results in parts and the listing index.
	V2 = 2
	// V6 put the version into every command, and is the first that can be active under a later binary.
	V6 = 6
	// V7 records whether a draining gateway has answered its earlier requests.
	V7 = 7
	// V8 keeps cancellations in a function's state, commits each management request as one command, and queues every event.
	V8 = 8

	// Oldest and Latest bound the versions at which this binary can run.
	Oldest, Latest = V7, V8
)
