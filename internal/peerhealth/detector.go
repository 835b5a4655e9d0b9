// Package peerhealth decides when a silent peer counts as failed.
package peerhealth

import "time"

const (
	// timeoutMargin is the ratio of the timeout to the learned gap.
	timeoutMargin = 1.5
	// decayDivisor is the time that passes for each unit of time by which the learned gap shrinks.
	decayDivisor = 10
)

// Detector is the failure detector for one peer. Silence is the time for which a message has been expected and
// none has arrived, and the peer is suspected while that exceeds the timeout.
//
// The timeout adapts. One long gap is an incident and must not delay the next failover, but two in close succession
// show a starved machine or a congested link: the timeout then covers the shorter of them, and decays afterwards.
//
// The caller supplies the time. One that counts it in its own ticks does not blame the peer for its own pauses.
// A Detector is not safe for concurrent use.
type Detector struct {
	MinTimeout, MaxTimeout time.Duration

	isExpecting  bool
	silenceStart time.Time
	// lastGap is the last long silence that ended, at lastGapEnd. learnedGap was current at that time.
	lastGap, learnedGap time.Duration
	lastGapEnd          time.Time
}

// ExpectMessage starts a silence unless one is running. Call it when a request is sent, or after each message
// of a peer that sends heartbeats.
func (d *Detector) ExpectMessage(now time.Time) {
	if !d.isExpecting {
		d.isExpecting, d.silenceStart = true, now
	}
}

// ObserveMessage ends the silence.
func (d *Detector) ObserveMessage(now time.Time) {
	gap := d.GetSilence(now)
	d.isExpecting = false
	// A gap that no timeout could cover is an outage, and teaches nothing.
	if gap <= d.MinTimeout/2 || timeoutMargin*float64(gap) > float64(d.MaxTimeout) {
		return
	}
	d.learnedGap = d.getLearnedGap(now)
	if d.silenceStart.Sub(d.lastGapEnd) <= d.MaxTimeout {
		d.learnedGap = max(d.learnedGap, min(gap, d.lastGap))
	}
	d.lastGap, d.lastGapEnd = gap, now
}

func (d *Detector) getLearnedGap(now time.Time) time.Duration {
	return max(0, d.learnedGap-now.Sub(d.lastGapEnd)/decayDivisor)
}

// GetSilence returns the length of the running silence, or zero.
func (d *Detector) GetSilence(now time.Time) time.Duration {
	if !d.isExpecting {
		return 0
	}
	return now.Sub(d.silenceStart)
}

// GetTimeout returns the silence at which the peer is suspected.
func (d *Detector) GetTimeout(now time.Time) time.Duration {
	return max(d.MinTimeout, time.Duration(timeoutMargin*float64(d.getLearnedGap(now))))
}

// IsSuspected reports whether the silence has reached the timeout.
func (d *Detector) IsSuspected(now time.Time) bool { return d.GetSilence(now) >= d.GetTimeout(now) }
