package heap

import (
	"fmt"
	"io"
)

const (
	cardChargeCount = 4
	cardsPerEvent   = 6
)

type entry struct {
	Digest string
	Cents  int
}

type account struct {
	Owner   string
	Entries []*entry
}

func (r records) buildAccount(index, entryCount int) *account {
	built := &account{Owner: fmt.Sprint("owner-", index)}
	for number := range entryCount {
		built.Entries = append(built.Entries, &entry{r.computeDigest(index, number), computeCents(index)})
	}
	return built
}

// buildCards keeps a map of cards, each with a list of charges.
func buildCards(r records) readFunc {
	cards := map[string]*account{}
	for index := range r.count {
		cards[fmt.Sprint("card-", index)] = r.buildAccount(index, cardChargeCount)
	}
	return func(w io.Writer, key uint64) error {
		for step := range cardsPerEvent {
			for _, charge := range cards[fmt.Sprint("card-", r.selectIndex(key, step))].Entries {
				if _, err := fmt.Fprintln(w, charge.Digest, charge.Cents); err != nil {
					return err
				}
			}
		}
		return nil
	}
}
