package replication

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// announcementDelay merges the changes of one failover into few messages for each watcher.
const announcementDelay = 3 * time.Millisecond

// announcer implements wire.StoreRoutingServer.
type announcer struct {
	wire.UnimplementedStoreRoutingServer
	current         atomic.Pointer[publication]
	closed          chan struct{}
	deferrableCount atomic.Int64
	// memberName is that of the first watcher that had joined a cluster.
	memberName atomic.Pointer[string]
}

type publication struct {
	// announcement is nil before the store runs.
	announcement *wire.LeaderAnnouncement
	replaced     chan struct{}
}

func newAnnouncer() *announcer {
	a := &announcer{closed: make(chan struct{})}
	a.current.Store(&publication{replaced: make(chan struct{})})
	return a
}

func (a *announcer) publish(announcement *wire.LeaderAnnouncement) {
	close(a.current.Swap(&publication{announcement: announcement, replaced: make(chan struct{})}).replaced)
}

func (a *announcer) close() { close(a.closed) }

func (*announcer) Ping(context.Context, *wire.Empty) (*wire.Empty, error) { return &wire.Empty{}, nil }

func (a *announcer) WatchLeaders(request *wire.WatchLeadersRequest, stream wire.StoreRouting_WatchLeadersServer) error {
	if request.MemberName != "" {
		a.memberName.CompareAndSwap(nil, &request.MemberName)
	}
	if request.IsDeferrable {
		a.deferrableCount.Add(1)
		defer a.deferrableCount.Add(-1)
	}
	// A change reaches all watchers together, so the first repetition after it draws a random phase.
	repeatDelay := rand.N(router.AnnouncementInterval)
	for {
		current := a.current.Load()
		if current.announcement != nil {
			if err := stream.Send(current.announcement); err != nil {
				return err
			}
			time.Sleep(announcementDelay)
		}
		select {
		case <-current.replaced:
			if request.IsDeferrable {
				time.Sleep(router.DrawFanOutDelay(int(a.deferrableCount.Load())))
			}
			repeatDelay = rand.N(router.AnnouncementInterval)
		case <-time.After(repeatDelay):
			repeatDelay = router.AnnouncementInterval
		case <-a.closed:
			return errStopped
		case <-stream.Context().Done():
			return nil
		}
	}
}

// updateLacksQuorum follows the ticks of the peers.
func (e *engine) updateLacksQuorum() {
	lacksQuorum := false
	for _, r := range e.orderedReplicas {
		if isShard(r.groupID) && r.isServing() {
			if lacksQuorum = !r.reachesQuorum(); !lacksQuorum {
				break
			}
		}
	}
	if lacksQuorum != e.lacksQuorum {
		e.lacksQuorum, e.needsAnnouncement = lacksQuorum, true
	}
}

// reachesQuorum reports whether most voters hear this store and are heard by it.
func (r *replica) reachesQuorum() bool {
	e, reachedCount := r.engine, 0
	for _, id := range r.replicas.GetVoters() {
		if p := e.peers[id]; id == e.storeID || p != nil && p.isLive() && !p.heartbeat.IsReceiverSilent {
			reachedCount++
		}
	}
	return 2*reachedCount > len(r.replicas.GetVoters())
}

func (e *engine) makeAnnouncement() *wire.LeaderAnnouncement {
	announcement := &wire.LeaderAnnouncement{
		DirectoryVersion: e.directory.Version,
		ClusterId:        getClusterID(e.directory),
		ClusterVersion:   e.directory.ClusterVersion,
		ShardCount:       e.directory.Identity.ShardCount,
		Terms:            map[uint32]uint64{},
		ConnectionCounts: map[string]uint32{},
		Stores:           listMembers(e.directory),

		IsFoundedAutomatically: e.directory.Identity.IsFoundedAutomatically,
		LacksQuorum:            e.lacksQuorum,
	}
	for _, p := range e.peers {
		announcement.ConnectionCounts[p.address] = p.connectionCount
	}
	for _, entry := range e.directory.Entries {
		p := e.peers[getStoreID(entry.Name)]
		if p != nil && p.isAnnouncedSilent {
			announcement.SilentStores = append(announcement.SilentStores, entry.Name)
		}
		if p != nil && (needsEvacuation(entry) || !isExpected(entry)) {
			// While a removed store runs, it also copies the chunks of deploys that were unfinished at its evacuation.
			announcement.RemovedStores = append(announcement.RemovedStores, p.describe())
		} else if needsEvacuation(entry) {
			announcement.RemovedStores = append(announcement.RemovedStores, &wire.Store{Name: entry.Name, Address: entry.Address})
		}
	}
	for _, r := range e.orderedReplicas {
		if r.isServing() {
			announcement.Terms[r.groupID] = r.leadership.group.term
		}
	}
	return announcement
}
