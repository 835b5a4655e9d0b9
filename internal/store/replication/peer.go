package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/peerhealth"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// forgetPeerTicks is the silence after which a store that is not expected back is disconnected.
	forgetPeerTicks = 500
	// otherAddressTicks is the head start of a peer's first address, so that two names of one machine make one link.
	otherAddressTicks = 10
	// announcedSilenceTicks precedes a router's first detour, and is long enough that a slow peer seldom causes an announcement.
	announcedSilenceTicks = 15
	// maxPeerTimeout bounds the timeout for a peer that is often slow. A longer silence also starts a new connection,
	// which TCP's backoff does not delay.
	maxPeerTimeout = 1500 * time.Millisecond
)

// peer is the event loop's view of another store. Every store sends a heartbeat on every tick.
type peer struct {
	engine  *engine
	id      uint64
	name    string
	address string
	// zone is that of the last connection.
	zone string
	// link is the one connection whose frames count, or nil. Frames of an earlier process must not follow a poll.
	link *peerLink
	// dialOtherAddresses is set until a dial has lasted for otherAddressTicks, which dialTicks counts.
	dialOtherAddresses func()
	dialTicks          int
	// cancelDial is set while the peer is being dialed.
	cancelDial      context.CancelFunc
	connectionCount uint32
	// runIDs holds the runs of the peer that have connected, in order.
	runIDs []uint64
	// resultRetention is that of the last connection, a longer one that another store has reported since, or nil.
	resultRetention *time.Duration

	// heartbeat and report are the last ones of link, or nil.
	heartbeat    *wire.PeerHeartbeat
	report       *wire.StoreReport
	detector     peerhealth.Detector
	healthyTicks int
	// linkDelay is the mean lateness of the peer's acknowledgements (slowstore.go).
	linkDelay time.Duration
	holdDown  holdDown
	// lastHedge is the value of hedgeCount when a commit last waited too long for this peer.
	lastHedge uint64
	// failedProbeCount is the number of the last probes of reachability.go that failed while the peer was live.
	failedProbeCount int
	isProbing        bool
	// isAnnouncedSilent is set while the peer has been silent for announcedSilenceTicks.
	isAnnouncedSilent bool
	// isGivenUp is set from an operator's claim that the peer is lost until its next frame (givenup.go).
	isGivenUp bool
}

// connectMembers connects to the stores of the directory. An address in Config.Stores is
// dialed first, because all stores may have moved since the directory was saved.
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

// connectPeer returns the peer of a name, which is dialed at address while it has no link.
func (e *engine) connectPeer(name, address string) *peer {
	id := getStoreID(name)
	p := e.peers[id]
	if p == nil {
		p = &peer{engine: e, id: id, name: name}
		p.resetDetector()
		e.peers[id] = p
	}
	if p.address != address {
		p.address = address
		p.stopDialing()
	}
	return p
}

func (p *peer) describe() *wire.Store {
	return &wire.Store{Name: p.name, Address: p.address, Zone: p.zone}
}

func (p *peer) startDialing() {
	if e, address := p.engine, p.address; p.cancelDial == nil {
		var ctx context.Context
		ctx, p.cancelDial = context.WithCancel(e.ctx)
		e.spawn(func() { e.network.dial(ctx, e, p, address) })
		p.dialTicks, p.dialOtherAddresses = 0, func() {
			for _, other := range p.listOtherAddresses() {
				e.spawn(func() { e.network.dial(ctx, e, p, other) })
			}
		}
	}
}

// listOtherAddresses returns the addresses in Config.Stores and in the directory, apart from the one that is dialed.
// Either may be outdated.
func (p *peer) listOtherAddresses() []string {
	addresses := []string{findEntry(p.engine.directory, p.id).GetAddress()}
	for _, store := range p.engine.config.Stores {
		if store.Name == p.name {
			addresses = append(addresses, store.Address)
		}
	}
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" || address == p.address })
}

func (p *peer) stopDialing() {
	if p.cancelDial != nil {
		p.cancelDial()
		p.cancelDial, p.dialOtherAddresses = nil, nil
	}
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

// suspectsThisStore reports whether messages or connections between the two stores fail in one direction only.
func (p *peer) suspectsThisStore() bool {
	return p.heartbeat.GetIsReceiverSilent() || p.isUnreachable()
}

func (p *peer) isHealthy() bool {
	return p.isLive() && !p.suspectsThisStore() && !p.heartbeat.IsDiskStalled
}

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
	if p.healthyTicks++; !p.isHealthy() {
		p.healthyTicks = 0
	}
	if p.getSilentTicks() > forgetPeerTicks && p.link == nil && !isExpected(findEntry(e.directory, p.id)) {
		p.stopDialing()
		delete(e.peers, p.id)
		e.needsAnnouncement = true
		return
	}
	if isSilent := p.getSilentTicks() >= announcedSilenceTicks && !p.isLive(); isSilent != p.isAnnouncedSilent {
		p.isAnnouncedSilent, e.needsAnnouncement = isSilent, true
	}
	if p.link == nil || p.detector.GetSilence(e.getTickTime()) > maxPeerTimeout {
		p.startDialing()
	}
	if p.dialTicks++; p.dialTicks == otherAddressTicks && p.dialOtherAddresses != nil {
		p.dialOtherAddresses()
	}
	heartbeat := &wire.PeerHeartbeat{
		DirectoryVersion:   e.directory.Version,
		IsReceiverSilent:   p.getSilentTicks() > p.getTimeoutTicks()+1 || p.isUnreachable(),
		IsDiskStalled:      e.isDiskStalled(),
		PayloadWriteTicks:  int64(e.payloadStall.getWriteTicks()),
		DelayNs:            int64(e.delays.getTotal()),
		LoopDelayNs:        int64(e.delays.loop),
		Tick:               int64(e.tickCount),
		AcknowledgedTick:   p.heartbeat.GetTick(),
		JoiningId:          e.joiningID,
		ReceiverRunIds:     p.listLastRunIDs(),
		IsDirectorySettled: e.isDirectorySettled(),
		Report:             report,
	}
	for _, r := range e.orderedReplicas {
		if r.isLeader() && (slices.Contains(r.replicas.Voters, p.id) || slices.Contains(r.replicas.Learners, p.id)) {
			heartbeat.Leaderships = append(heartbeat.Leaderships, &wire.GroupHeartbeat{Group: r.groupID, Term: r.getTerm(), ReplicatedIndex: r.replicatedIndex})
		}
	}
	p.link.sendHeartbeat(heartbeat)
}

// attachLink makes link the connection to its store. Both stores dial, and both keep the preferred of two links
// while it works.
func (e *engine) attachLink(link *peerLink) {
	// This binary runs at Oldest at least, whose snapshots a store at an earlier version refuses.
	if max(e.directory.ClusterVersion, link.hello.Directory.ClusterVersion) < clusterversion.Oldest && link.hello.SupportedVersion < clusterversion.Latest {
		e.fail(fmt.Errorf("store %q runs the previous release below cluster version %d, which an upgrade node by node needs: "+
			"start this store with that release again, and run `burst finalize` first", link.hello.Sender.Name, clusterversion.Oldest))
		link.stream.Close()
		return
	}
	p := e.connectPeer(link.hello.Sender.Name, link.hello.Sender.Address)
	if old := p.link; old != nil {
		if old.hello.RunId == link.hello.RunId && old.isPreferred && !link.isPreferred && !p.isSuspected() {
			link.stream.Close()
			return
		}
		old.stream.Close()
	}
	if !slices.Contains(p.runIDs, link.hello.RunId) {
		p.runIDs = append(p.runIDs, link.hello.RunId)
		p.heartbeat, p.report, p.holdDown = nil, nil, holdDown{}
		p.resetDetector()
	}
	p.link, p.zone, p.healthyTicks, p.failedProbeCount = link, link.hello.Sender.Zone, 0, 0
	p.resultRetention = new(time.Duration(link.hello.ResultRetentionNs))
	e.updateResultRetention()
	p.stopDialing()
	p.connectionCount++
	link.sendDirectory(e.directory)
	e.needsAnnouncement = true
}

// findPeer returns the peer whose current link is link, or nil.
func (e *engine) findPeer(link *peerLink) *peer {
	for _, p := range e.peers {
		if p.link == link {
			return p
		}
	}
	return nil
}

func (e *engine) detachLink(link *peerLink) {
	if p := e.findPeer(link); p != nil {
		p.link = nil
		p.startDialing()
	}
}

// observeExit handles a refused connection: the peer's groups elect new leaders without waiting for the timeout.
// A firewall's REJECT rule has the same effect, so no safety property depends on it.
func (p *peer) observeExit() {
	if p.link != nil {
		return
	}
	p.heartbeat, p.report = nil, nil
	for _, r := range p.engine.orderedReplicas {
		if r.processReady(); r.softState == (raft.SoftState{Lead: p.id}) {
			r.forgetLeader(0)
		}
	}
}

func (e *engine) receiveFrame(link *peerLink, frame *receivedFrame) {
	p := e.findPeer(link)
	if p == nil {
		return
	}
	p.detector.ObserveMessage(e.getTickTime())
	p.detector.ExpectMessage(e.getTickTime())
	p.stopDialing()
	p.isGivenUp = false
	for _, directory := range frame.Directories {
		if isContinuation(e.directory, directory) {
			e.adoptDirectory(directory)
		}
	}
	for _, heartbeat := range frame.Heartbeats {
		p.heartbeat, p.report = heartbeat, cmp.Or(heartbeat.Report, p.report)
	}
	if len(frame.Heartbeats) > 0 {
		for _, leadership := range p.heartbeat.Leaderships {
			if r := e.replicas[leadership.Group]; r != nil {
				r.receiveHeartbeat(p, leadership)
			}
		}
	}
	for i, message := range frame.Messages {
		switch r := e.replicas[message.Group]; {
		case r == nil:
		case message.Poll != nil:
			r.answerPoll(p, message.Poll)
		case message.PollAnswer != nil:
			r.receiveAnswer(p, message.PollAnswer)
		case frame.raftMessages[i] != nil:
			r.receive(p, frame.raftMessages[i])
		}
	}
}
