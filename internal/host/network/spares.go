package network

import "time"

// A namespace costs milliseconds and takes machine-wide locks, so a host whose sandboxes use the network creates those of a surge
// while it is quiet. See journal/cheap-host.md.
const (
	sparesPerUsedNamespace, maxSpareNamespaces = 16, 128
	// Spares are created from spareDelay after the last use of one, spareInterval apart.
	spareDelay, spareInterval = time.Second, 10 * time.Millisecond
)

// SetBusyCheck makes the pool create no spares while isBusy. It must precede NewNetwork.
func (p *Pool) SetBusyCheck(isBusy func() bool) { p.isBusy = isBusy }

// deferSparesLocked follows each use of a namespace.
func (p *Pool) deferSparesLocked() {
	if p.takenAt = time.Now(); p.spareTimer == nil {
		p.spareTimer = time.AfterFunc(spareDelay, p.addSpare)
	}
}

// addSpare keeps spareTimer set until the pool has its spares.
func (p *Pool) addSpare() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if delay := spareDelay - time.Since(p.takenAt); delay > 0 && !p.isClosed {
		p.spareTimer.Reset(delay)
		return
	}
	if !p.isClosed && len(p.idle) < min(sparesPerUsedNamespace*len(p.forwarders), maxSpareNamespaces) {
		p.mu.Unlock()
		delay, err := p.createSpareUnlessBusy()
		p.mu.Lock()
		if err == nil { // otherwise a sandbox that needs one reports the error
			p.spareTimer.Reset(delay)
			return
		}
	}
	p.spareTimer = nil
}

// createSpareUnlessBusy returns the time until the next attempt.
func (p *Pool) createSpareUnlessBusy() (time.Duration, error) {
	if p.isBusy != nil && p.isBusy() {
		return spareDelay, nil
	}
	created, err := createNamespace()
	if err == nil {
		p.returnNamespace(created)
	}
	return spareInterval, err
}
