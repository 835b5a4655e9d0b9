package scheduler

import (
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// hostStream is the scheduler's end of one host's stream. It implements placement.Commander.
type hostStream struct {
	stream *transport.Stream
	// The remaining fields are zero before the first report.
	epoch uint64
	cell  *policy.Cell
	host  *policy.Host
}

func (h *hostStream) Send(commands *wire.HostCommands) { h.stream.Send(commands) }

// serveHost grants credits for a host while its stream lasts.
func (s *Scheduler) serveHost(stream *transport.Stream) {
	h := &hostStream{stream: stream}
	_ = transport.ReceiveBatches(stream, func(report *wire.HostReport) { // The host opens another stream.
		s.update(func(now time.Time) {
			if h.epoch == 0 && report.Member.GetEpoch() != 0 {
				s.addHostLocked(h, report.Member)
			}
			if s.hosts[h.epoch] == h {
				h.cell.ApplyReport(h.host, report, now)
			}
		})
	})
	s.update(func(time.Time) { s.removeHostLocked(h) })
}

func (s *Scheduler) addHostLocked(h *hostStream, member *wire.Member) {
	if previous := s.hosts[member.Epoch]; previous != nil {
		s.removeHostLocked(previous)
	}
	h.epoch, h.cell = member.Epoch, s.getCellLocked(member.Cell)
	h.host = h.cell.AddHost(member, h)
	s.hosts[h.epoch] = h
	s.applyViewLocked(h)
}

// applyViewLocked removes the host of an ended epoch, and copies the draining flag otherwise.
func (s *Scheduler) applyViewLocked(h *hostStream) {
	view := s.config.Members.View()
	if view.IsEpochEnded(h.epoch) {
		s.removeHostLocked(h)
	} else if member := view.MemberByEpoch(h.epoch); member != nil {
		h.cell.SetDraining(h.host, member.Draining)
	}
}

func (s *Scheduler) removeHostLocked(h *hostStream) {
	if s.hosts[h.epoch] == h {
		delete(s.hosts, h.epoch)
		h.cell.RemoveHost(h.host)
		h.stream.Close()
	}
}
