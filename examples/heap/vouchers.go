package heap

import (
	"container/list"
	"fmt"
	"io"
	"sync"
)

const vouchersPerEvent = 6

// buildVouchers keeps an LRU cache of untyped documents, so a read also writes to the pages of its neighbors.
func buildVouchers(r records) readFunc {
	var elements sync.Map
	order := list.New()
	for index := range r.count {
		elements.Store(index, order.PushBack(map[string]any{"code": r.computeDigest(index, 0), "cents": computeCents(index)}))
	}
	return func(w io.Writer, key uint64) error {
		for step := range vouchersPerEvent {
			value, _ := elements.Load(r.selectIndex(key, step))
			element := value.(*list.Element)
			order.MoveToFront(element)
			voucher := element.Value.(map[string]any)
			if _, err := fmt.Fprintln(w, voucher["code"], voucher["cents"]); err != nil {
				return err
			}
		}
		return nil
	}
}
