package runs

import (
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file is the host's side of the protocol that wire.RunCommands describes.

// Sender is the sending side of a *transport.Stream.
type Sender interface {
	SendDeferred(proto.Message) bool
	Flush()
}

// Peer is one stream from a store.
type Peer struct {
	Sender
	// streamNumber is guarded by Table.mutex.
	streamNumber uint64
}

// claim names the stream to which a shard's outcomes go.
type claim struct {
	term uint64
	peer *Peer
}

// releaseCall is a release that waits for its answer.
type releaseCall struct {
	peer *Peer
	id   uint64
}

func (c releaseCall) sendAnswer(answer tombstone) {
	c.peer.SendDeferred(&wire.RunReports{Answers: []*wire.ReleaseResponse{{CallId: c.id, Status: answer.status, StartedUnixNs: answer.startedUnixNs}}})
}

// ServeStream executes a store's commands until the stream ends.
func (t *Table[S]) ServeStream(stream *transport.Stream) {
	peer := &Peer{Sender: stream}
	_ = transport.ReceiveBatches(stream, func(batch *wire.RunCommands) { t.ExecuteCommands(peer, batch) }) // The store reconnects.
}

// ExecuteCommands does not wait for any run.
func (t *Table[S]) ExecuteCommands(peer *Peer, batch *wire.RunCommands) {
	isLeaseValid := t.config.GetLease().Valid
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, probe := range batch.Probes {
		t.answerProbeLocked(peer, probe)
	}
	for _, request := range batch.Releases {
		call := releaseCall{peer, request.CallId}
		if r, answer := t.admitRunLocked(peer, request, isLeaseValid); r != nil {
			r.calls = append(r.calls, call)
		} else {
			call.sendAnswer(answer)
			defer peer.Flush()
		}
	}
	for _, request := range batch.Cancellations {
		t.cancelRunLocked(request)
	}
	for _, id := range batch.AcknowledgedIds {
		if r := t.unacknowledged[id]; r != nil {
			delete(t.unacknowledged, id)
			delete(t.active, r.key)
			if r.onAcknowledged != nil {
				r.onAcknowledged()
			}
			t.tombstones.Set(r.key, r.getAnswer())
		}
	}
	for _, id := range batch.RequestedBodyIds {
		outcome := &wire.CompleteRequest{Id: id}
		if r := t.unacknowledged[id]; r != nil {
			outcome = r.outcome
		}
		peer.SendDeferred(&wire.RunReports{Outcomes: []*wire.CompleteRequest{outcome}})
		peer.Flush()
	}
}

func (t *Table[S]) answerProbeLocked(peer *Peer, probe *wire.RunProbe) {
	peer.streamNumber = probe.StreamNumber
	if probe.HostEpoch == t.epoch {
		for shard, term := range probe.Terms {
			t.claimShardLocked(peer, shard, term)
		}
	}
	answer := &wire.RunReports{IdleProbeId: probe.Id}
	for _, r := range t.active {
		if t.claims[r.shard].peer == peer {
			answer = &wire.RunReports{BusyProbeId: probe.Id}
			break
		}
	}
	peer.SendDeferred(answer)
	peer.Flush()
}

// claimShardLocked returns false if the shard has had a later term.
func (t *Table[S]) claimShardLocked(peer *Peer, shard uint32, term uint64) bool {
	current := t.claims[shard]
	if current.peer == nil || term > current.term || term == current.term && peer.streamNumber > current.peer.streamNumber {
		t.claims[shard] = claim{term, peer}
		for _, r := range t.unacknowledged {
			if r.shard == shard {
				t.sendOutcomeLocked(r)
			}
		}
		t.listRunsLocked(peer, shard)
	}
	return term >= current.term
}

// listRunsLocked lets the shard's leader cancel the runs that no longer have a record.
func (t *Table[S]) listRunsLocked(peer *Peer, shard uint32) {
	var runs []*wire.ReleaseRequest
	for _, r := range t.active {
		if r.shard == shard && r.outcome == nil {
			runs = append(runs, &wire.ReleaseRequest{Run: r.id, ReservationId: r.reservationID})
		}
	}
	if len(runs) > 0 {
		peer.SendDeferred(&wire.RunReports{ActiveRuns: runs})
		peer.Flush()
	}
}

func (t *Table[S]) sendOutcomeLocked(r *run) {
	outcome, peer := r.outcome, t.claims[r.shard].peer
	if byteCount := len(outcome.Result.GetBody()); byteCount > wire.SmallPayloadBytes {
		outcome = &wire.CompleteRequest{Run: outcome.Run, Id: outcome.Id, WithheldBodyBytes: uint32(byteCount)}
	}
	peer.SendDeferred(&wire.RunReports{Outcomes: []*wire.CompleteRequest{outcome}})
	peer.Flush()
}

// answerCalls defers its answers, so that those of a short run share the frame of its outcome.
func (t *Table[S]) answerCalls(r *run) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, call := range r.calls {
		call.sendAnswer(r.getAnswer())
	}
	r.calls, r.isAnswered = nil, true
}

// reportOutcome does nothing after the end of the run's epoch.
func (t *Table[S]) reportOutcome(r *run, outcome *wire.CompleteRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.active[r.key] == r {
		t.lastOutcomeID++
		outcome.Id, r.outcome = t.lastOutcomeID, outcome
		t.unacknowledged[outcome.Id] = r
		t.sendOutcomeLocked(r)
	}
}
