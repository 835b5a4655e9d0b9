package tree

import (
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// A chunk takes as many chunk times to leave a server as that has readers, on each of several hops. A list of
// chunksPerGroupHost chunks for each reader hides that time.
const (
	chunksPerGroupHost = 24
	minGroupSize       = 8
)

// ListBalancedRoutes returns a route for each of hashes, which all hosts of the cell may fetch at once in this order.
//
// If every host read from the owners, the one with the most chunks of the list would set the time, and the last chunk
// would take as long as one for each host. So the cell reads in groups, which are smaller the shorter the list is.
// A group reads each chunk from its member with the least to send so far, and that relay reads it from the owner.
// Readers of one list choose the same relays, and a host relays only what it is asked for.
func (p *Plan) ListBalancedRoutes(hashes []chunk.Hash) [][]Source {
	routes := make([][]Source, len(hashes))
	for index, hash := range hashes {
		routes[index] = p.GetStripe(hash).TreeRoute
	}
	if p.ownCell < 0 {
		return routes
	}
	layout := p.getLayout(p.ownCell)
	groupCount := max(len(layout.hosts)/max(len(hashes)/chunksPerGroupHost, minGroupSize), 1)
	group := layout.listGroup(p.self, groupCount)
	sendCounts := make([]int, len(group))
	for index, hash := range hashes {
		owner := layout.hosts[layout.owners[p.getStripeIndex(hash)]]
		server := slices.Index(sendCounts, slices.Min(sendCounts))
		if position := slices.Index(group, owner); position >= 0 {
			// An owner that is not far ahead saves the hop.
			if sendCounts[position]-sendCounts[server] <= index/slackDivisor {
				server = position
			}
			sendCounts[position] += groupCount - 1
		}
		sendCounts[server] += len(group) - 1
		if relay := group[server]; relay != owner && relay != p.self && owner != p.self {
			routes[index] = slices.Concat([]Source{{Address: relay.Address, Level: routes[index][0].Level + 1}}, routes[index])
		}
	}
	return routes
}

// listGroup divides the hosts into groupCount groups, and returns that of member.
func (l *cellLayout) listGroup(member Host, groupCount int) (group []Host) {
	order := rankByScore(l.nameHashes, 0)
	first := slices.Index(order, slices.Index(l.hosts, member)) % groupCount
	for position := first; position < len(order); position += groupCount {
		group = append(group, l.hosts[order[position]])
	}
	return group
}
