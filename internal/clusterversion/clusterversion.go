// Package clusterversion numbers the formats that stores share: commands, applied state, backups and
// the protocol between stores.
//
// The cluster version is the highest version that every store has supported. It never falls. A
// proposer may use a command or a field only once the cluster version has reached the one that added
// it. Applying a command never depends on the cluster version, because stores learn it at different
// log positions.
package clusterversion

const (
	// Initial is the version of nodes that exchange none.
	Initial = 1
	// V2 is the first version that nodes exchange.
	V2 = 2

	// Latest is the highest version that this binary supports.
	Latest = V2
	// OldestNode is the lowest Latest of a gateway, scheduler or host that this binary's stores serve.
	OldestNode = Initial
)
