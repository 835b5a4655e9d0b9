package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// simulatedStoreCount is the number of stores of a new world, to which addStore may add.
	simulatedStoreCount    = 6
	maxSimulatedStoreCount = 9
	simulatedShardCount    = 2
	// simulatedDeadTicks is the DeadStoreTimeout of simulated stores.
	simulatedDeadTicks = 400
)

var errUnreachable = errors.New("the store is unreachable")

// world runs real engines on real databases in memory, from one goroutine. It takes the place of their goroutines
// and of the network, so a seed decides the order of every write, apply, frame and tick.
type world struct {
	t         *testing.T
	random    *rand.Rand
	tickCount int
	stores    []*simulatedStore
	streams   []*simulatedStream
	// isCut holds the directions in which nothing arrives, by the indexes of sender and receiver.
	isCut [maxSimulatedStoreCount][maxSimulatedStoreCount]bool
	// isDialBlocked holds, by the indexes of caller and callee, the connections that carry nothing in either direction.
	isDialBlocked [maxSimulatedStoreCount][maxSimulatedStoreCount]bool
	// hasProbes makes the stores probe each other.
	hasProbes bool
	// zones holds the value of --zone of each store.
	zones [maxSimulatedStoreCount]string
	// isOriginComplete is Config.IsOriginComplete.
	isOriginComplete func(context.Context, []*wire.Store) bool
}

type simulatedStore struct {
	index    int
	endpoint *transport.Endpoint
	disk     *vfs.MemFS
	// listedStores is the value of --stores.
	listedStores []*wire.Store
	// stalledUntil and applyStalledUntil are the ticks until which the log writer and the appliers make no progress.
	stalledUntil, applyStalledUntil int
	// isPaused stops all of the store's work, and its ticks.
	isPaused bool
	// lossInterval, unless zero, makes the streams of the store count one lost frame in so many. They still deliver it in time.
	lossInterval uint32

	// node is nil while the store is down, and engine also during discovery.
	node      *Node
	db        *database
	discovery *discovery
	engine    *engine
	tasks     []func()
	groups    [simulatedShardCount + 1]*Group
}

func (s *simulatedStore) describe() *wire.Store {
	return &wire.Store{Name: s.endpoint.Name(), Address: s.endpoint.Address()}
}

// simulatedStream is one direction of a link.
type simulatedStream struct {
	sender, receiver *simulatedStore
	receiverEngine   *engine
	receiverLink     *peerLink
	frames           [][]byte
	isClosed         *bool
	// isBlocked points to the element of isDialBlocked for the link's connection.
	isBlocked            *bool
	sentCount, lostCount uint32
}

func (s *simulatedStream) Send(message proto.Message) bool {
	s.frames = append(s.frames, mustMarshal(message))
	s.sentCount++
	if interval := max(s.sender.lossInterval, s.receiver.lossInterval); interval > 0 && s.sentCount%interval == 0 {
		s.lostCount++
	}
	return !*s.isClosed
}

func (s *simulatedStream) CountSegments() (sentCount, lostCount uint32) {
	return s.sentCount, s.lostCount
}

func (s *simulatedStream) Close() { *s.isClosed = true }

const deletePrefixOfCommand = "delete "

// setMachine stores each command as a key, unless it names a key after deletePrefixOfCommand.
type setMachine struct{ group **Group }

func (setMachine) Load(kv.Reader) error { return nil }

func (setMachine) Apply(state kv.ReadWriter, command []byte) any {
	if key, isDeletion := strings.CutPrefix(string(command), deletePrefixOfCommand); isDeletion {
		state.Delete([]byte(key))
	} else {
		state.Set(command, make([]byte, 50))
	}
	return nil
}

func (m setMachine) Lead(_ context.Context, group *Group, _ uint64) { *m.group = group }

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for range simulatedStoreCount {
		w.addStore()
	}
	t.Cleanup(func() {
		for _, s := range w.stores {
			w.stop(s, false)
		}
	})
	return w
}

func (w *world) addStore() {
	index := len(w.stores)
	// The endpoint never serves. It only names the store.
	w.stores = append(w.stores, &simulatedStore{index: index, endpoint: transporttest.NewEndpoint(w.t, fmt.Sprint("store-", index)), disk: vfs.NewCrashableMem()})
}

func (w *world) logf(format string, arguments ...any) {
	w.t.Logf("tick %d: %s", w.tickCount, fmt.Sprintf(format, arguments...))
}

func (w *world) start(s *simulatedStore) {
	if s.node != nil {
		return
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Int("tick", w.tickCount)
		}
		return attribute
	}
	config, err := completeConfig(Config{
		Endpoint: s.endpoint, DataDirectory: "/data", Zone: w.zones[s.index], FileSystem: s.disk, Stores: s.listedStores, ShardCount: simulatedShardCount,
		MaxLogBytes: 1 << 10, DeadStoreTimeout: simulatedDeadTicks * tickInterval, IsOriginComplete: w.isOriginComplete,
		ListFoundingCommands: func(context.Context, uint32) ([][]byte, error) { return foundingKeys, nil },
		NewStateMachine:      func(groupID uint32) StateMachine { return setMachine{&s.groups[groupID]} },
		Logger:               slog.New(slog.NewTextHandler(w.t.Output(), &slog.HandlerOptions{ReplaceAttr: replaceTime})).With("self", s.endpoint.Name()),
	})
	require.NoError(w.t, err)
	s.node = &Node{config: config, metrics: newMetrics(nil), announcer: newAnnouncer(), founderID: drawID()}
	s.node.peers = &peerService{node: s.node}
	s.db, err = openOrReplaceDatabase(context.Background(), config)
	require.NoError(w.t, err)
	s.discovery = s.node.startDiscovery(s.db)
}

// stop ends a store's run, as a power loss does unless isOrderly is set.
func (w *world) stop(s *simulatedStore, isOrderly bool) {
	if s.node == nil {
		return
	}
	if s.engine != nil && isOrderly {
		s.engine.recordShutdown()
	}
	s.disk = s.disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(w.t, s.db.close())
	for _, stream := range w.streams {
		if stream.sender == s {
			stream.Close()
		}
	}
	*s = simulatedStore{index: s.index, endpoint: s.endpoint, disk: s.disk, listedStores: s.listedStores}
}

// findReachable returns the running store at address if it can exchange packets with the store of endpoint.
func (w *world) findReachable(endpoint *transport.Endpoint, address string) (caller, callee *simulatedStore) {
	for _, s := range w.stores {
		if s.endpoint == endpoint {
			caller = s
		} else if s.endpoint.Address() == address && s.node != nil {
			callee = s
		}
	}
	if callee == nil || w.isCut[caller.index][callee.index] || w.isCut[callee.index][caller.index] || w.isDialBlocked[caller.index][callee.index] {
		return caller, nil
	}
	return caller, callee
}

func (w *world) advanceDiscovery(s *simulatedStore) {
	targets := s.node.listQueryTargets(s.discovery.directory)
	answers := make([]*wire.StoreDirectory, len(targets))
	for i, target := range targets {
		if _, callee := w.findReachable(s.endpoint, target.Address); callee != nil {
			answers[i] = callee.node.directory.Load()
		}
	}
	isDone, err := s.discovery.evaluateRound(targets, answers)
	if require.NoError(w.t, err); !isDone {
		return
	}
	e := s.discovery.finish(context.Background(), s.db)
	e.network, e.random = w, w.random
	e.spawn = func(task func()) { s.tasks = append(s.tasks, task) }
	complete := e.writer.complete
	e.writer.complete = func(writes []*logWrite, _ time.Duration) { complete(writes, 0) } // Only stalls make a disk slow.
	e.connectMembers()
	s.engine = e
	s.node.engine.Store(e)
}

// dial makes one attempt. The next tick starts another.
func (w *world) dial(ctx context.Context, e *engine, p *peer, address string) {
	if ctx.Err() != nil {
		return
	}
	p.stopDialing()
	caller, callee := w.findReachable(e.config.Endpoint, address)
	if callee == nil {
		if w.random.IntN(4) == 0 {
			e.postEvent(p.observeExit)
		}
		return
	}
	if _, err := callee.node.peers.admit(e.makeHello(p.name)); err != nil {
		return
	}
	isClosed, isPreferred := new(bool), e.storeID < p.id
	forward := &simulatedStream{sender: caller, receiver: callee, receiverEngine: callee.engine, isClosed: isClosed}
	backward := &simulatedStream{sender: callee, receiver: caller, receiverEngine: e, isClosed: isClosed}
	forward.receiverLink = newPeerLink(backward, callee.engine.metrics, e.makeHello(p.name), isPreferred)
	backward.receiverLink = newPeerLink(forward, e.metrics, callee.engine.makeHello(caller.endpoint.Name()), isPreferred)
	for _, stream := range []*simulatedStream{forward, backward} {
		stream.isBlocked = &w.isDialBlocked[caller.index][callee.index]
		stream.receiverEngine.postEvent(func() { stream.receiverEngine.attachLink(stream.receiverLink) })
		w.streams = append(w.streams, stream)
	}
}

func (w *world) probe(_ context.Context, e *engine, address string) error {
	if _, callee := w.findReachable(e.config.Endpoint, address); callee == nil {
		return errUnreachable
	}
	return nil
}

func (w *world) openExport(_ context.Context, e *engine, address string, request *wire.ExportGroupRequest) (func() (*wire.SnapshotPart, error), error) {
	_, callee := w.findReachable(e.config.Endpoint, address)
	if callee == nil {
		return nil, errUnreachable
	}
	source, err := callee.node.peers.admit(request.Hello)
	if err != nil {
		return nil, err
	}
	var parts []*wire.SnapshotPart
	err = source.replicas[request.Group].exportToStore(e.storeID, func(part *wire.SnapshotPart) error { parts = append(parts, part); return nil })
	return func() (part *wire.SnapshotPart, _ error) {
		part, parts = parts[0], parts[1:]
		return part, nil
	}, err
}

// deliverFrames passes on some of each stream's frames. A cut delays them, as TCP does.
func (w *world) deliverFrames() {
	w.streams = slices.DeleteFunc(w.streams, func(stream *simulatedStream) bool {
		e, link := stream.receiverEngine, stream.receiverLink
		if stream.receiver.engine != e {
			stream.Close()
			return true
		}
		if w.isCut[stream.sender.index][stream.receiver.index] || *stream.isBlocked {
			return false
		}
		for ; len(stream.frames) > 0 && w.random.IntN(8) != 0; stream.frames = stream.frames[1:] {
			encoded := &wire.PeerFrame{}
			require.NoError(w.t, proto.Unmarshal(stream.frames[0], encoded))
			frame, err := link.decode(encoded)
			require.NoError(w.t, err)
			e.postEvent(func() { e.receiveFrame(link, frame) })
		}
		if *stream.isClosed {
			e.postEvent(func() { e.detachLink(link) })
		}
		return *stream.isClosed
	})
}

// runStore lets the event loop of a store run once, and most of its other goroutines.
func (w *world) runStore(s *simulatedStore, isTickDue bool) {
	e := s.engine
	e.rounds.lastStart = time.Time{} // The pacing of rounds would depend on real time.
	if w.hasProbes && isTickDue && w.tickCount%int(probeInterval/tickInterval) == 0 {
		for _, id := range slices.Sorted(maps.Keys(e.peers)) {
			e.peers[id].startProbe()
		}
	}
	e.iterate(isTickDue)
	require.NoError(w.t, context.Cause(e.ctx))
	if w.tickCount >= s.stalledUntil && w.random.IntN(4) != 0 {
		if writes := e.writer.queue.drain(); writes != nil {
			e.writer.write(writes)
		}
	}
	if w.tickCount > s.applyStalledUntil && w.random.IntN(200) == 0 {
		s.applyStalledUntil = w.tickCount + w.random.IntN(maxOutageTicks)
	}
	for _, r := range e.orderedReplicas {
		if len(r.applier.queue.items) > 0 && w.tickCount >= s.applyStalledUntil && w.random.IntN(4) != 0 {
			require.NoError(w.t, r.applier.runJobs(r.applier.queue.drain()))
		}
	}
	for len(s.tasks) > 0 && w.random.IntN(4) != 0 {
		task := s.tasks[0]
		s.tasks = s.tasks[1:]
		task()
	}
}

// tick advances the time by tickInterval, in which a message makes about one round trip.
func (w *world) tick() {
	w.tickCount++
	for pass := range 3 {
		for _, index := range w.random.Perm(len(w.stores)) {
			switch s := w.stores[index]; {
			case s.isPaused:
			case s.engine != nil:
				w.runStore(s, pass == 0)
			case s.node != nil && pass == 0:
				w.advanceDiscovery(s)
			}
		}
		w.deliverFrames()
	}
}
