package checkout

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// record is what checkOrder compares.
type record struct {
	order
	effects
	holder string
}

func newSale() *record {
	return &record{
		order: order{ID: "a", Seat: 1, Card: validCard, Email: "a@example.com", outcome: outcome{statusCode: http.StatusOK, body: []byte(`{"order":"a","charge":"c"}`)}},
		effects: effects{
			charges: map[string]charge{"key": {id: "c", cents: 2625}},
			tickets: map[string]ticket{"key": {email: "a@example.com", text: "seat 1, charge c"}},
		},
		holder: "a",
	}
}

func TestCheckOrderFindsEveryContradiction(t *testing.T) {
	setUnsold := func(r *record, statusCode int, holder string) {
		r.statusCode, r.body, r.holder, r.charges, r.tickets = statusCode, []byte(`{"order":"a"}`), holder, nil, nil
	}
	setDeclined := func(r *record) {
		setUnsold(r, http.StatusPaymentRequired, "a")
		r.Card, r.charges = declinedCard, map[string]charge{"key": {cents: 2625}}
	}
	for name, test := range map[string]struct {
		change  func(r *record)
		isValid bool
	}{
		"sale":                        {func(*record) {}, true},
		"declined card":               {setDeclined, true},
		"seat of another order":       {func(r *record) { setUnsold(r, http.StatusConflict, "b") }, true},
		"refusal":                     {func(r *record) { setUnsold(r, http.StatusTooManyRequests, "") }, true},
		"second charge":               {func(r *record) { r.charges["other"] = r.charges["key"] }, false},
		"second ticket":               {func(r *record) { r.tickets["other"] = r.tickets["key"] }, false},
		"no charge":                   {func(r *record) { r.charges = nil }, false},
		"no ticket":                   {func(r *record) { r.tickets = nil }, false},
		"another amount":              {func(r *record) { r.charges["key"] = charge{id: "c", cents: 1} }, false},
		"another charge":              {func(r *record) { r.charges["key"] = charge{id: "d", cents: 2625} }, false},
		"another recipient":           {func(r *record) { r.Email = "b@example.com" }, false},
		"another order's response":    {func(r *record) { r.body = []byte(`{"order":"b","charge":"c"}`) }, false},
		"sale of a held seat":         {func(r *record) { r.holder = "b" }, false},
		"sale with a declined card":   {func(r *record) { r.Card = declinedCard }, false},
		"ticket for a declined card":  {func(r *record) { setDeclined(r); r.tickets = newSale().tickets }, false},
		"conflict with its own hold":  {func(r *record) { setUnsold(r, http.StatusConflict, "a") }, false},
		"conflict about a free seat":  {func(r *record) { setUnsold(r, http.StatusConflict, "") }, false},
		"refusal that holds the seat": {func(r *record) { setUnsold(r, http.StatusTooManyRequests, "a") }, false},
		"server error":                {func(r *record) { r.statusCode = http.StatusBadGateway }, false},
		"no answer":                   {func(r *record) { setUnsold(r, 0, "") }, false},
	} {
		r := newSale()
		test.change(r)
		violation := checkOrder(&r.order, &r.effects, r.holder)
		require.Equal(t, test.isValid, violation == "", "%s: %s", name, violation)
	}
}

func TestFloorGetsTheOrdersOfTheCluster(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := Settings{Seed: rapid.Uint64().Draw(t, "seed"), Rate: rapid.IntRange(1, 50).Draw(t, "rate"), Duration: 2 * time.Second, LeadIn: time.Second, Recovery: time.Second}
		orders := scheduleOrders(s, 0)
		require.Len(t, orders, 2*s.Rate+2*baseRate)
		require.Equal(t, orders, slices.DeleteFunc(scheduleOrders(s, time.Second), func(o *order) bool { return o.phase == phaseWarmup }))
	})
}
