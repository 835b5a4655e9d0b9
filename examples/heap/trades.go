package heap

import (
	"cmp"
	"fmt"
	"io"
	"slices"
)

type trade struct {
	number int
	seller *account
}

// buildTrades keeps the resale offers of each event, and returns the cheapest.
func buildTrades(r records) readFunc {
	trades := make([]*trade, r.count)
	for index := range trades {
		trades[index] = &trade{index, r.buildAccount(index, tradeEntryCount)}
	}
	tradesByEvent := map[string][]*trade{}
	for term := range r.countTerms() {
		name := fmt.Sprint("event-", term)
		for _, index := range r.listMatches(term) {
			tradesByEvent[name] = append(tradesByEvent[name], trades[index])
		}
	}
	return func(w io.Writer, key uint64) error {
		matches := slices.SortedFunc(slices.Values(tradesByEvent[fmt.Sprint("event-", key%r.countTerms())]), func(a, b *trade) int {
			return cmp.Or(a.seller.Entries[0].Cents-b.seller.Entries[0].Cents, a.number-b.number)
		})
		for _, match := range matches[:searchResultCount] {
			for _, offer := range match.seller.Entries {
				if _, err := fmt.Fprintln(w, offer.Digest, offer.Cents); err != nil {
					return err
				}
			}
		}
		return nil
	}
}
