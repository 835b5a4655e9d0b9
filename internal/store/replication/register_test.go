package replication_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

const (
	testTimeout = time.Minute
	// A request is a group, an operation, a key, a request ID and a value.
	requestHeaderSize = 4 + 1 + 1 + 8
	operationRead     = 'r'
	operationWrite    = 'w'
	operationUnknown  = '?'
	operationAccept   = 'a'
	operationComplete = 'c'
)

// registerStore serves registers, the state machine of these tests. Writes are idempotent by request
// ID, as a router may repeat them.
type registerStore struct {
	groups sync.Map // group ID -> *replication.Group
}

type registerMachine struct {
	store        *registerStore
	groupID      uint32
	appliedCount int
}

func (*registerMachine) Load(kv.Reader) error { return nil }

// Apply returns the number of commands that this machine has applied.
func (m *registerMachine) Apply(state kv.ReadWriter, command []byte) any {
	if command[4] == operationUnknown {
		return kv.UnknownCommand{Cause: fmt.Errorf("operation %q", command[4])}
	}
	if command[4] == operationAccept || command[4] == operationComplete {
		applyInvocationStep(state, command)
		return nil
	}
	if command[4] == operationPayload {
		applyPayloadAction(state, command[5], kv.DecodePayload(command[requestHeaderSize:]))
		return nil
	}
	requestKey := command[6:requestHeaderSize]
	if _, isRepeat := state.Get(requestKey); !isRepeat {
		state.Set(requestKey, nil)
		state.Set(command[5:6], command[requestHeaderSize:])
	}
	m.appliedCount++
	return m.appliedCount
}

func (m *registerMachine) Lead(_ context.Context, group *replication.Group, _ uint64) {
	m.store.groups.Store(m.groupID, group)
}

func (s *registerStore) getGroup(groupID uint32) *replication.Group {
	value, _ := s.groups.Load(groupID)
	group, _ := value.(*replication.Group)
	return group
}

func (s *registerStore) execute(ctx context.Context, request []byte) (value []byte, err error) {
	groupID := binary.BigEndian.Uint32(request)
	group := s.getGroup(groupID)
	if group == nil {
		return nil, router.NotLeaderError(groupID)
	}
	if request[4] == operationWrite {
		_, err := group.Propose(ctx, request)
		return nil, err
	}
	if err := group.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	err = group.Read(func(state kv.Reader) { value, _ = state.Get(request[5:6]) })
	return value, err
}

// attachRegisters adds the register service to a store.
func attachRegisters(store *replicationtest.Store) (*registerStore, func(uint32) replication.StateMachine) {
	registers := &registerStore{}
	store.Endpoint.RegisterService(&grpc.ServiceDesc{ServiceName: "test.Registers", Methods: []grpc.MethodDesc{{
		MethodName: "Execute",
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := &wrapperspb.BytesValue{}
			if err := decode(request); err != nil {
				return nil, err
			}
			value, err := registers.execute(ctx, request.Value)
			return wrapperspb.Bytes(value), err
		},
	}}}, nil)
	return registers, func(groupID uint32) replication.StateMachine {
		return &registerMachine{store: registers, groupID: groupID}
	}
}

func makeRequest(groupID uint32, operation, key byte, value []byte) []byte {
	request := append(binary.BigEndian.AppendUint32(make([]byte, 0, requestHeaderSize+len(value)), groupID), operation, key)
	return append(binary.BigEndian.AppendUint64(request, rand.Uint64()), value...)
}

// testCluster is a cluster of register stores with one client.
type testCluster struct {
	*replicationtest.Cluster
	t      testing.TB
	routes *router.Router
	// registers holds the latest run of each store, by index.
	registers map[int]*registerStore
	network   *lossyNetwork
	// isFirstStoreListedAlone makes the next starts of store 0 list only itself.
	isFirstStoreListedAlone bool
}

// startCluster starts register stores. configure, if not nil, adjusts each start of a store.
func startCluster(t testing.TB, config replicationtest.Config, configure func(*replicationtest.Store)) *testCluster {
	c := &testCluster{t: t, registers: map[int]*registerStore{}, network: newLossyNetwork()}
	config.NewStore = func(store *replicationtest.Store) (newStateMachine func(uint32) replication.StateMachine) {
		store.Config.DropFrame = func(senderName string, runID uint64) bool { return c.network.isDropped(senderName, runID, store.Name) }
		if c.isFirstStoreListedAlone && store.Index == 0 {
			store.Config.Stores = store.Config.Stores[:1]
		}
		if configure != nil {
			configure(store)
		}
		c.registers[store.Index], newStateMachine = attachRegisters(store)
		return newStateMachine
	}
	c.Cluster = replicationtest.StartCluster(t, config)
	_, c.routes = c.NewClient("client")
	return c
}

func (c *testCluster) execute(timeout time.Duration, groupID uint32, operation, key byte, value []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, response := wrapperspb.Bytes(makeRequest(groupID, operation, key, value)), &wrapperspb.BytesValue{}
	err := c.routes.Call(ctx, groupID, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		return conn.Invoke(ctx, "/test.Registers/Execute", request, response)
	})
	return response.Value, err
}

// writeAll sets a key in the catalog and in every shard.
func (c *testCluster) writeAll(key byte, value []byte) {
	c.t.Helper()
	for groupID := range uint32(c.routes.ShardCount() + 1) {
		_, err := c.execute(testTimeout, groupID, operationWrite, key, value)
		require.NoError(c.t, err)
	}
}

// requireAll checks a key in the catalog and in every shard.
func (c *testCluster) requireAll(key byte, expected []byte) {
	c.t.Helper()
	for groupID := range uint32(c.routes.ShardCount() + 1) {
		actual, err := c.execute(testTimeout, groupID, operationRead, key, nil)
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(expected, actual), "group %d, key %d: expected %.40q, actual %.40q", groupID, key, expected, actual)
	}
}

// lossyNetwork drops a share of the frames on each directed link between stores. It decides when the receiver reads a frame,
// which can be after its sender was killed.
type lossyNetwork struct {
	mutex      sync.Mutex
	lossShares map[[2]string]float64
	// senderNames holds the store of each run that has sent a frame.
	senderNames map[uint64]string
	droppedRuns map[uint64]bool
}

func newLossyNetwork() *lossyNetwork {
	return &lossyNetwork{lossShares: map[[2]string]float64{}, senderNames: map[uint64]string{}, droppedRuns: map[uint64]bool{}}
}

// dropUnreadFrames drops all that the earlier runs of a killed store have left in their receivers' sockets.
func (n *lossyNetwork) dropUnreadFrames(sender int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for runID, name := range n.senderNames {
		n.droppedRuns[runID] = n.droppedRuns[runID] || name == getStoreName(sender)
	}
}

func getStoreName(index int) string { return fmt.Sprintf("store-%d", index) }

func (n *lossyNetwork) setLoss(sender, receiver int, share float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lossShares[[2]string{getStoreName(sender), getStoreName(receiver)}] = share
}

func (n *lossyNetwork) heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.lossShares)
}

func (n *lossyNetwork) isDropped(senderName string, runID uint64, receiverName string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.senderNames[runID] = senderName
	return n.droppedRuns[runID] || rand.Float64() < n.lossShares[[2]string{senderName, receiverName}]
}
