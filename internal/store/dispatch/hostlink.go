package dispatch

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/peerhealth"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A link with runs is probed after one sweepInterval of silence, and dialed again after silentSweepCount.
	sweepInterval    = 500 * time.Millisecond
	silentSweepCount = 3
	// detourDelay lets a direct connection win where both work.
	detourDelay = sweepInterval / 2
	// directRetryDelay is how long a detour is used before the direct path is tried again.
	directRetryDelay = 10 * time.Second
	// minLinkBytesPerSecond is the rate of the slowest link. TCP ends a stream whose bytes make no progress at all.
	minLinkBytesPerSecond = 256 << 10
	// reconnectDelay keeps a host that closes every connection from being dialed in a tight loop.
	reconnectDelay = 5 * time.Millisecond
)

// hostLink is the loop's connection to one epoch of a host. It is opened before it is needed.
//
// A host that this store cannot reach keeps its lease, so its invocations may not run elsewhere. A link that is
// silent while it has runs is therefore dialed again, directly and through each scheduler of the host's cell, and
// the first connection replaces the stream. Releases and outcomes are idempotent and carry their own fencing, so
// the path affects no result.
type hostLink struct {
	epoch   uint64
	address string
	// ctx ends when the link is removed.
	ctx    context.Context
	cancel context.CancelFunc

	// stream is nil while there is no connection. streamCount numbers the streams.
	stream      *transport.Stream
	streamCount uint64
	isDetour    bool
	// stopDialing is set while connections are being tried, and isSuspected if those include detours.
	stopDialing context.CancelFunc
	isSuspected bool
	// hasRuns is set from a release until the host answers a later probe with none.
	hasRuns bool
	health  peerhealth.Detector

	// releases holds those of the current stream that have no answer, by call ID.
	releases   map[uint64]*release
	lastCallID uint64
	// unansweredEventBytes is the sum of their events. waitingReleases wait for it to fall, to send a stored event.
	unansweredEventBytes int
	waitingReleases      []*release
}

func (s *Service) getHostLink(epoch uint64, address string) *hostLink {
	link := s.hosts[epoch]
	if link == nil {
		link = &hostLink{
			epoch: epoch, address: address, releases: map[uint64]*release{},
			health: peerhealth.Detector{MinTimeout: silentSweepCount * sweepInterval, MaxTimeout: directRetryDelay},
		}
		link.ctx, link.cancel = context.WithCancel(s.ctx)
		s.hosts[epoch] = link
		s.startDialing(link, 0, false)
	}
	return link
}

func (s *Service) applyView(view *membership.View) {
	for _, host := range view.Hosts() {
		s.getHostLink(host.Epoch, host.Address)
	}
	for epoch, link := range s.hosts {
		if view.IsEpochEnded(epoch) {
			delete(s.hosts, epoch)
			link.cancel()
		}
	}
	for l := range s.listLeaders {
		l.coordinator.CheckEpochs()
	}
}

// startDialing replaces the dialing that is under way.
func (s *Service) startDialing(link *hostLink, directDelay time.Duration, isSuspected bool) {
	link.endDialing()
	ctx, cancel := context.WithCancel(link.ctx)
	link.stopDialing, link.isSuspected = cancel, isSuspected
	var winner sync.Once
	dial := func(address string, delay time.Duration) {
		if !clock.Sleep(ctx, delay) {
			return
		}
		conn, err := s.config.Endpoint.DialFramesUntilConnected(ctx, address, wire.RunsService)
		if err != nil {
			return
		}
		defer conn.Close()
		isWinner := false
		if winner.Do(func() { isWinner = true }); isWinner {
			s.config.Endpoint.RunStream(link.ctx, conn, transport.RunStreamOptions, func(stream *transport.Stream) {
				s.serveHost(ctx, link, stream, address != link.address)
			})
		}
	}
	go dial(link.address, directDelay)
	if view := s.config.Members.View(); isSuspected {
		for _, scheduler := range view.ListRelays(view.MemberByEpoch(link.epoch).GetCell(), s.config.Endpoint.Address(), link.address) {
			go dial(transport.FormatDetour(scheduler.Address, link.address), detourDelay)
		}
	}
}

func (link *hostLink) endDialing() {
	if link.stopDialing != nil {
		link.stopDialing()
	}
	link.stopDialing, link.isSuspected = nil, false
}

// serveHost makes stream the link's, unless the dialing that opened it has ended.
func (s *Service) serveHost(dialCtx context.Context, link *hostLink, stream *transport.Stream, isDetour bool) {
	s.loop.post(func() {
		if dialCtx.Err() != nil {
			stream.Close()
			return
		}
		s.closeStream(link)
		link.stream, link.isDetour = stream, isDetour
		link.streamCount++
		s.noteWorkingStream(link)
		s.sendProbe(link)
	})
	_ = transport.ReceiveBatches(stream, func(batch *wire.RunReports) { // The link is dialed again.
		s.loop.post(func() {
			if link.stream == stream {
				s.handleReports(link, batch)
			}
		})
	})
	s.loop.post(func() {
		if link.stream == stream {
			s.closeStream(link)
			s.startDialing(link, reconnectDelay, link.hasRuns)
		}
	})
}

// noteWorkingStream stops the search for another connection, except for a direct one in place of a detour.
func (s *Service) noteWorkingStream(link *hostLink) {
	link.health.ObserveMessage(s.sweepTime)
	if link.endDialing(); link.isDetour {
		s.startDialing(link, directRetryDelay, false)
	}
}

// closeStream fails the unanswered releases, which their coordinators repeat.
func (s *Service) closeStream(link *hostLink) {
	if link.stream == nil {
		return
	}
	link.stream.Close()
	s.dropLargeResults(func(result *largeResult) bool { return result.stream == link.stream })
	unanswered := slices.AppendSeq(link.waitingReleases, maps.Values(link.releases))
	link.stream, link.waitingReleases, link.unansweredEventBytes = nil, nil, 0
	clear(link.releases)
	for _, r := range unanswered {
		r.finish(nil)
	}
}

// sendProbe also claims the outcomes of the shards that this store leads.
func (s *Service) sendProbe(link *hostLink) {
	probe := &wire.RunProbe{Id: link.lastCallID + 1, HostEpoch: link.epoch, StreamNumber: link.streamCount, Terms: map[uint32]uint64{}}
	for l := range s.listLeaders {
		probe.Terms[l.groupID] = l.term
	}
	s.loop.send(link.stream, &wire.RunCommands{Probes: []*wire.RunProbe{probe}})
}

// isSilent allows for the event that a probe waits behind. A new stream would discard the part that was sent, for ever.
func (link *hostLink) isSilent(now time.Time) bool {
	transferTime := time.Duration(min(link.unansweredEventBytes, maxUnansweredEventBytes)) * time.Second / minLinkBytesPerSecond
	return link.health.IsSuspected(now) && link.health.GetSilence(now) > transferTime
}

// sweepLinks counts time in its own calls, so that a pause of this store is no silence of the hosts.
func (s *Service) sweepLinks() {
	s.loop.startTimer(sweepInterval, s.sweepLinks)
	s.sweepTime = s.sweepTime.Add(sweepInterval)
	detourCount := 0
	for _, link := range s.hosts {
		if link.stream != nil && link.isDetour {
			detourCount++
		}
		// A host may hold an outcome that the previous leader has committed but not acknowledged. No release claims that one.
		if link.stream != nil && s.hasNewLeader {
			s.sendProbe(link)
		}
		if !link.hasRuns {
			continue
		}
		link.health.ExpectMessage(s.sweepTime)
		if link.stream != nil && link.health.GetSilence(s.sweepTime) == sweepInterval {
			s.sendProbe(link)
		}
		if !link.isSuspected && (link.stream == nil || link.isSilent(s.sweepTime)) {
			s.startDialing(link, 0, true)
		}
	}
	s.hasNewLeader = false
	s.detouredHosts.Set(float64(detourCount))
}
