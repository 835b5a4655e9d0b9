package checkout

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
)

// checkOrder compares what the buyer saw with what Redis and the provider recorded. It returns "" if they agree.
func checkOrder(o *order, e *effects, holder string) (violation string) {
	charges, sentTickets := slices.Collect(maps.Values(e.charges)), slices.Collect(maps.Values(e.tickets))
	var r receipt
	switch {
	case len(charges) > 1 || len(sentTickets) > 1:
		return fmt.Sprintf("it has %d charges and %d tickets under different keys", len(charges), len(sentTickets))
	case o.isRefused():
		// A gateway may refuse a retry before it has looked up the key.
		if !o.wasUnknown && (holder == o.ID || len(charges)+len(sentTickets) > 0) {
			return "it was refused, and ran"
		}
		return ""
	case !o.isCompleted():
		return "it failed"
	case json.Unmarshal(o.body, &r) != nil || r.Order != o.ID:
		return "the response is not that of this order"
	case o.phase == phaseBystander:
		return ""
	case o.statusCode == http.StatusConflict:
		if holder == o.ID || holder == "" || len(charges)+len(sentTickets) > 0 {
			return fmt.Sprintf("its seat has the holder %q, and it has %d charges and %d tickets", holder, len(charges), len(sentTickets))
		}
		return ""
	case holder != o.ID:
		return fmt.Sprintf("its seat has the holder %q", holder)
	case len(charges) == 0 || charges[0].id != r.Charge || charges[0].cents != o.getCents():
		return fmt.Sprintf("the provider has the charges %v, expected one of %d cents", charges, o.getCents())
	case (o.Card == declinedCard) != (o.statusCode == http.StatusPaymentRequired):
		return "the status does not match card " + o.Card
	case (o.Card == declinedCard) != (len(sentTickets) == 0):
		return fmt.Sprintf("it has %d tickets", len(sentTickets))
	case len(sentTickets) == 1 && (sentTickets[0].email != o.Email || sentTickets[0].text != fmt.Sprintf("seat %d, charge %s", o.Seat, r.Charge)):
		return fmt.Sprintf("its ticket %q went to %s", sentTickets[0].text, sentTickets[0].email)
	}
	return ""
}
