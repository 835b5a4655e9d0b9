// Package checkout is the benchmark that sends orders through the application in examples/checkout: first to its
// functions on a cluster, and then to the same handlers as warm servers, which are the floor.
package checkout

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// baseRate is the number of orders per second before and after the step.
	baseRate = 5
	maxRate  = 20_000

	minProviderDelay, maxProviderDelay = 200 * time.Millisecond, 400 * time.Millisecond
	// Of 100 orders, these ask for the seat of an earlier one, and these have a card that the provider declines.
	contestedPercent, declinedPercent = 3, 2
	validCard, declinedCard           = "4242424242424242", "4000000000000002"
)

// Settings describes the load.
type Settings struct {
	Seed uint64 `json:"seed"`
	// Rate is the number of orders per second for Duration. LeadIn precedes that step, and Recovery follows it.
	Rate     int           `json:"rate"`
	Duration time.Duration `json:"duration_ns"`
	LeadIn   time.Duration `json:"lead_in_ns"`
	Recovery time.Duration `json:"recovery_ns"`
	// RetryCount is the number of further tries of a refused order, each sent at once.
	RetryCount int `json:"retries"`
	// BystanderRate is the number of requests per second to another function, during the step.
	BystanderRate int `json:"bystander_rate"`
	// CrashFraction is the part of the step after which the host with the most sandboxes is killed. Zero means never.
	CrashFraction float64 `json:"crash_at"`
	// ConnectsPerCall makes every seat hold open a new connection to Redis.
	ConnectsPerCall bool `json:"connect_per_call"`
	// FloorWarmup is the time for which the servers get Rate before their lead-in.
	FloorWarmup time.Duration `json:"floor_warmup_ns"`
}

// Validate names the first flag that is out of range.
func (s Settings) Validate() error {
	switch {
	case s.Rate < 1 || s.Rate > maxRate || s.BystanderRate < 0 || s.BystanderRate > maxRate:
		return fmt.Errorf("--rate %d must be between 1 and %d, and --bystander-rate %d between 0 and %[2]d", s.Rate, maxRate, s.BystanderRate)
	case s.Duration < time.Second || min(s.LeadIn, s.Recovery, s.FloorWarmup) < 0 || max(s.Duration, s.LeadIn, s.Recovery, s.FloorWarmup) > 10*time.Minute:
		return fmt.Errorf("--duration %s must be between 1s and 10m, and --lead-in %s, --recovery %s and --floor-warmup %s between 0 and 10m", s.Duration, s.LeadIn, s.Recovery, s.FloorWarmup)
	case s.RetryCount < 0:
		return fmt.Errorf("--retries %d must not be negative", s.RetryCount)
	case !(s.CrashFraction >= 0 && s.CrashFraction <= 1):
		return fmt.Errorf("--crash-at %g must be between 0 and 1", s.CrashFraction)
	}
	return nil
}

type phase int

const (
	phaseWarmup phase = iota
	phaseLeadIn
	phaseStep
	phaseRecovery
	// phaseBystander marks a request to the status function, which echoes it.
	phaseBystander
)

// order is a request, and then its outcome. The exported fields are the request's body.
type order struct {
	ID    string `json:"order"`
	Seat  int    `json:"seat"`
	Card  string `json:"card"`
	Email string `json:"email"`

	phase phase
	// sendAt counts from the beginning of the step.
	sendAt        time.Duration
	providerDelay time.Duration
	outcome
}

// getCents repeats the price list of the seats function.
func (o *order) getCents() int { return 2500 + 125*(o.Seat%80) }

// scheduleOrders returns Poisson arrivals in send order. The warm-up is drawn last, so that it changes no other order.
func scheduleOrders(s Settings, warmup time.Duration) []*order {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	var orders []*order
	addPhase := func(p phase, rate int, from, duration time.Duration) {
		firstIndex := len(orders)
		for range int(float64(rate) * duration.Seconds()) {
			o := &order{
				ID: fmt.Sprintf("%d-%d", s.Seed, len(orders)), Seat: len(orders), Card: validCard, Email: fmt.Sprintf("buyer-%d@example.com", len(orders)), phase: p,
				sendAt:        from + time.Duration(random.Int64N(int64(duration))),
				providerDelay: minProviderDelay + time.Duration(random.Int64N(int64(maxProviderDelay-minProviderDelay))),
			}
			if random.IntN(100) < contestedPercent {
				o.Seat = firstIndex + random.IntN(len(orders)-firstIndex+1)
			}
			if random.IntN(100) < declinedPercent {
				o.Card = declinedCard
			}
			orders = append(orders, o)
		}
	}
	addPhase(phaseLeadIn, baseRate, -s.LeadIn, s.LeadIn)
	addPhase(phaseStep, s.Rate, 0, s.Duration)
	addPhase(phaseRecovery, baseRate, s.Duration, s.Recovery)
	addPhase(phaseBystander, s.BystanderRate, 0, s.Duration)
	addPhase(phaseWarmup, s.Rate, -s.LeadIn-warmup, warmup)
	slices.SortStableFunc(orders, func(a, b *order) int { return cmp.Compare(a.sendAt, b.sendAt) })
	return orders
}
