package replication

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/peerhealth"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// forgetPeerTicks is the silence after which a store that is not expected back is disconnected.
	forgetPeerTicks = 500
	// maxPeerTimeout bounds the timeout for a peer that is often slow.
	maxPeerTimeout = 1500 * time.Millisecond
	// redialTicks is the period of connection attempts to a silent store. It is well below the time
	// for which a sole store waits for a call.
	redialTicks = 5
)

// peer is the event loop's view of another store. Every store sends a heartbeat on every tick.
type peer struct {
	engine *engine
	id     uint64
	name   string
	link   *peerLink
	// inbound is the stream whose frames count. Frames of an earlier process must not follow a poll.
	inbound         *inboundStream
	connectionCount uint32
	// supportedVersion comes from the last hello, and is zero before the first.
	supportedVersion uint32
	// runIDs holds the runs of the peer that have connected, in order.
	runIDs []uint64

	// heartbeat and report are the last ones of the inbound stream, or nil.
	heartbeat    *wire.PeerHeartbeat
	report       *wire.StoreReport
	detector     peerhealth.Detector
	healthyTicks int
}

// connectMembers connects to the stores of the directory. An address in Config.Stores takes
// precedence, because all stores may have moved since the directory was saved.
func (e *engine) connectMembers() {
	addresses := map[string]string{}
	for _, entry := range e.directory.Entries {
		if isExpected(entry) {
			addresses[entry.Name] = entry.Address
		}
	}
	for _, store := range e.config.Stores {
		addresses[store.Name] = store.Address
	}
	delete(addresses, e.config.Endpoint.Name())
	for name, address := range addresses {
		e.connectPeer(name, address)
	}
}

// connectPeer returns the peer of a name, linked to address.
func (e *engine) connectPeer(name, address string) *peer {
	id := getStoreID(name)
	p := e.peers[id]
	if p == nil {
		p = &peer{engine: e, id: id, name: name}
		p.resetDetector()
		e.peers[id] = p
	} else if p.link.address == address {
		return p
	} else {
		p.link.cancel()
	}
	link := newPeerLink(e, name, address)
	p.link = link
	e.spawn(link.run)
	return p
}

func (p *peer) resetDetector() {
	p.detector = peerhealth.Detector{MinTimeout: p.engine.config.FailureTimeout, MaxTimeout: maxPeerTimeout}
	p.detector.ExpectMessage(p.engine.getTickTime())
}

func (p *peer) getTimeoutTicks() int {
	return int(p.detector.GetTimeout(p.engine.getTickTime()) / tickInterval)
}

func (p *peer) getSilentTicks() int {
	return int(p.detector.GetSilence(p.engine.getTickTime()) / tickInterval)
}

func (p *peer) isSuspected() bool { return p.detector.IsSuspected(p.engine.getTickTime()) }

func (p *peer) isLive() bool { return p.heartbeat != nil && !p.isSuspected() }

func (p *peer) hasCurrentDirectory() bool {
	return p.isLive() && p.heartbeat.DirectoryVersion == p.engine.directory.Version
}

// suspectsThisStore reports whether the link from this store to the peer has failed, although the other direction works.
func (p *peer) suspectsThisStore() bool { return p.heartbeat.GetIsReceiverSilent() }

func (p *peer) isHealthy() bool { return p.isLive() && !p.suspectsThisStore() && !p.isDiskStalled() }

func (p *peer) isDiskStalled() bool { return p.heartbeat.GetStalledTicks() >= diskStallTicks }

func (p *peer) hasRecovered(groupID uint32) bool {
	return findReplicaReport(p.report, groupID).GetIsRecovered()
}

func findReplicaReport(report *wire.StoreReport, groupID uint32) *wire.ReplicaReport {
	for _, replica := range report.GetReplicas() {
		if replica.Group == groupID {
			return replica
		}
	}
	return nil
}

// tick advances the failure detector and sends a heartbeat, with report if that is not nil.
func (p *peer) tick(report *wire.StoreReport) {
	e := p.engine
	if p.healthyTicks++; !p.isHealthy() || int(p.heartbeat.StalledTicks) >= e.failureTimeoutTicks {
		p.healthyTicks = 0
	}
	if p.getSilentTicks() > forgetPeerTicks && p.inbound == nil && !isExpected(findEntry(e.directory, p.id)) {
		p.link.cancel()
		delete(e.peers, p.id)
		return
	}
	if p.getSilentTicks()%redialTicks == 0 {
		p.link.reconnectNow()
	}
	frame := &wire.PeerFrame{Heartbeat: &wire.PeerHeartbeat{
		DirectoryVersion:   e.directory.Version,
		IsReceiverSilent:   p.getSilentTicks() > p.getTimeoutTicks()+1,
		StalledTicks:       uint32(e.stalledTicks),
		IsJoining:          e.isJoining,
		ReceiverRunIds:     p.listLastRunIDs(),
		IsDirectorySettled: e.isDirectorySettled(),
		Report:             report,
	}}
	p.link.sendHeartbeat(frame)
}

// attach makes stream the peer's inbound stream.
func (p *peer) attach(stream *inboundStream) {
	if p.inbound != nil {
		p.inbound.isSuperseded.Store(true)
	}
	p.inbound, p.heartbeat, p.report, p.healthyTicks = stream, nil, nil, 0
	p.resetDetector()
	p.link.reconnectNow()
	p.connectionCount++
	p.engine.needsAnnouncement = true
}

// detach handles the end of an inbound stream. If the peer's port refuses connections, its groups elect new
// leaders without waiting for the timeout.
func (p *peer) detach(stream *inboundStream) {
	if p.inbound != stream {
		return
	}
	p.inbound = nil
	e, address := p.engine, p.link.address
	e.spawn(func() {
		// A dying process may close its connections before its listener, so one probe is not enough.
		ctx, cancel := context.WithTimeout(e.ctx, e.config.FailureTimeout)
		defer cancel()
		for !e.config.Endpoint.IsConnectionRefused(ctx, address) {
			if !clock.Sleep(ctx, tickInterval/4) {
				return
			}
		}
		e.postEvent(p.observeExit)
	})
}

func (p *peer) observeExit() {
	if p.inbound != nil {
		return
	}
	p.heartbeat, p.report = nil, nil
	for _, r := range p.engine.orderedReplicas {
		if r.processReady(); r.softState == (raft.SoftState{Lead: p.id}) {
			r.forgetLeader(0)
		}
	}
}

func (p *peer) receive(frame *receivedFrame) {
	p.detector.ObserveMessage(p.engine.getTickTime())
	p.detector.ExpectMessage(p.engine.getTickTime())
	if frame.Directory != nil {
		p.engine.adoptDirectory(frame.Directory)
	}
	if frame.Heartbeat != nil {
		p.heartbeat = frame.Heartbeat
		if frame.Heartbeat.Report != nil {
			p.report = frame.Heartbeat.Report
		}
	}
	for i, message := range frame.Messages {
		switch r := p.engine.replicas[message.Group]; {
		case r == nil:
		case message.Poll != nil:
			r.answerPoll(p, message.Poll)
		case message.PollAnswer != nil:
			r.receiveAnswer(p, message.PollAnswer)
		default:
			if message.ReplicatedIndex != 0 {
				r.replicatedIndex = message.ReplicatedIndex
			}
			r.receive(p, frame.raftMessages[i])
		}
	}
}
