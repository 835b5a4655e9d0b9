package network

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// maxIdlePatternGates bounds the listeners that a sandbox keeps for its patterns, apart from those with a handshake in progress.
const maxIdlePatternGates = 256

// patternGates opens a gate for an address of a pattern when the denialMonitor sees its first SYN. A gate outlives its
// connections, because only a listener can reset a segment for a closed one.
type patternGates struct {
	forwarder *forwarder

	mu       sync.Mutex
	gates    []patternGate // least recently used first
	isClosed bool
}

type patternGate struct {
	*gate
	listener *net.TCPListener
}

// handleSYN sends the gate's packets through raw.
func (p *patternGates) handleSYN(syn synSegment, allowed rule, raw *net.IPConn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed {
		return nil
	}
	var current patternGate
	if index := slices.IndexFunc(p.gates, func(g patternGate) bool { return g.rule == allowed }); index >= 0 {
		current = p.gates[index]
		p.gates = slices.Delete(p.gates, index, index+1)
	} else {
		p.closeIdleGateLocked()
		current.gate = &gate{forwarder: p.forwarder, rule: allowed, raw: raw, handshakes: map[netip.AddrPort]*handshake{}}
		err := p.forwarder.namespace.run(func() (err error) {
			current.listener, err = listen(allowed.listenAddress, configureGateListener, current.accept, p.forwarder.hooks)
			return err
		})
		if err != nil {
			return fmt.Errorf("egress to %s failed: %w", allowed.destination, err)
		}
	}
	p.gates = append(p.gates, current)
	syn.data = bytes.Clone(syn.data)
	current.handleSYN(syn)
	return nil
}

func (p *patternGates) closeIdleGateLocked() {
	if len(p.gates) < maxIdlePatternGates {
		return
	}
	if index := slices.IndexFunc(p.gates, patternGate.isIdle); index >= 0 {
		closeListener(p.gates[index].listener)
		p.gates = slices.Delete(p.gates, index, index+1)
	}
}

func (g patternGate) isIdle() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.handshakes) == 0
}

func (p *patternGates) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, g := range p.gates {
		closeListener(g.listener)
	}
	p.gates, p.isClosed = nil, true
}
