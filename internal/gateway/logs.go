package gateway

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxFollowerCount bounds a gateway's followers, each of which has a stream to every host.
	maxFollowerCount = 16
	// followInterval is how often a follower's token is checked, and how soon a host's stream is opened again.
	followInterval = time.Second
)

// followLogs sends JSON lines. Its header follows once every host has confirmed its stream, or after followInterval.
// It ends when the token is revoked, or the gateway drains or loses its lease.
func (g *Gateway) followLogs(w http.ResponseWriter, r *http.Request) error {
	function := r.PathValue("function")
	if _, err := g.catalog.GetVersion(r.Context(), &wire.VersionKey{Function: function}); err != nil {
		return err
	}
	if !g.mayFollow(r) {
		return errors.New("this gateway is draining, or holds no lease from the catalog; send the request to another")
	}
	defer g.followerCount.Add(-1)
	if g.followerCount.Add(1) > maxFollowerCount {
		problem.SetRetryAfter(w.Header(), followInterval)
		return problem.New(http.StatusTooManyRequests, "this gateway has %d followers of logs, which is the limit", maxFollowerCount)
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	follower := &logFollower{Gateway: g, function: function, batches: make(chan []api.LogLine)}
	go follower.followHosts(ctx)
	for deadline := time.Now().Add(followInterval); !follower.isAttached() && time.Now().Before(deadline) && clock.Sleep(ctx, followInterval/100); {
	}

	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("X-Accel-Buffering", "no")
	encoder, controller, ticker := json.NewEncoder(w), http.NewResponseController(w), time.NewTicker(followInterval)
	defer ticker.Stop()
	for controller.Flush() == nil {
		select {
		case batch := <-follower.batches:
			for _, line := range batch {
				_ = encoder.Encode(line) // The flush fails too.
			}
		case <-ticker.C:
			if !g.mayFollow(r) {
				return nil
			}
			_, _ = w.Write([]byte{'\n'}) // This keeps a proxy from closing the response.
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (g *Gateway) mayFollow(r *http.Request) bool {
	grant, err := g.Tokens.GetBearerGrant(r)
	lease, view := g.Lease.State(), g.Members.View()
	// SIGTERM drains only the host of a process with several roles, which then waits for the gateway's requests too.
	isDraining := view.MemberByEpoch(lease.Epoch).GetDraining() || view.Member(g.Endpoint.Name()).GetDraining()
	return err == nil && grant.Check(auth.ReadLogs, r.PathValue("function")) == nil && lease.Valid && !isDraining
}

// logFollower merges the streams of all hosts.
type logFollower struct {
	*Gateway
	function string
	batches  chan []api.LogLine
	// attachedEpochs has a key for each host that has confirmed its stream.
	attachedEpochs sync.Map
}

func (f *logFollower) isAttached() bool {
	for _, host := range f.Members.View().Hosts() {
		if _, isAttached := f.attachedEpochs.Load(host.Epoch); !isAttached {
			return false
		}
	}
	return true
}

func (f *logFollower) followHosts(ctx context.Context) {
	var workers membership.Workers[uint64]
	defer workers.Stop()
	f.Members.Follow(ctx, func(view *membership.View) {
		expected := map[uint64]func(context.Context){}
		for _, host := range view.Hosts() {
			expected[host.Epoch] = func(ctx context.Context) { f.followHost(ctx, host) }
		}
		workers.Reconcile(ctx, expected)
	})
}

// followHost sends one notice for each outage of the host's stream.
func (f *logFollower) followHost(ctx context.Context, host *wire.Member) {
	for isFirst := true; isFirst || clock.Sleep(ctx, followInterval); isFirst = false {
		if wasAttached := f.receiveLines(ctx, host); wasAttached || isFirst {
			f.sendLines(ctx, host, &wire.OutputLines{IsNotice: true, Text: []byte("the host's output is missing until it can be reached again")})
		}
	}
}

func (f *logFollower) receiveLines(ctx context.Context, host *wire.Member) (wasAttached bool) {
	stream, err := wire.NewLogsClient(f.Endpoint.Conn(host.Address, transport.ClassBulk)).FollowOutput(ctx, &wire.FollowOutputRequest{Function: f.function})
	if err != nil {
		return false
	}
	if header, _ := stream.Header(); header == nil {
		return false
	}
	f.attachedEpochs.Store(host.Epoch, nil)
	for lines, err := stream.Recv(); err == nil; lines, err = stream.Recv() {
		f.sendLines(ctx, host, lines)
	}
	return true
}

func (f *logFollower) sendLines(ctx context.Context, host *wire.Member, lines *wire.OutputLines) {
	line := api.LogLine{Time: f.Clock.Now().UTC(), Host: host.Name, ID: lines.InvocationId, Version: hex.EncodeToString(lines.Manifest), IsNotice: lines.IsNotice}
	var batch []api.LogLine
	for text := range strings.Lines(string(lines.Text)) {
		line.Text = strings.TrimSuffix(text, "\n")
		batch = append(batch, line)
	}
	if ctx.Err() == nil {
		select {
		case f.batches <- batch:
		case <-ctx.Done():
		}
	}
}
