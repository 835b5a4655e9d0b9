package heap

import (
	"fmt"
	"io"
)

const (
	neighborCount = 3
	walkLength    = 24
)

type referral struct {
	*entry
	neighbors []*referral
}

func (r records) getNeighbor(index, edge int) int { return (index*48271 + edge*7919 + 1) % r.count }

// buildReferrals keeps a graph, in which each step of a walk depends on the previous one.
func buildReferrals(r records) readFunc {
	nodes := make([]*referral, r.count)
	for index := range nodes {
		nodes[index] = &referral{entry: &entry{r.computeDigest(index, 0), computeCents(index)}}
	}
	for index, node := range nodes {
		for edge := range neighborCount {
			node.neighbors = append(node.neighbors, nodes[r.getNeighbor(index, edge)])
		}
	}
	return func(w io.Writer, key uint64) error {
		node := nodes[r.selectIndex(key, 0)]
		for step := range walkLength {
			if _, err := fmt.Fprintln(w, node.Digest, node.Cents); err != nil {
				return err
			}
			node = node.neighbors[step%neighborCount]
		}
		return nil
	}
}
