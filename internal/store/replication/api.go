package replication

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// StateMachine is the replicated logic of one group on one store. Load and Apply are called from one
// goroutine; Lead runs concurrently with them.
type StateMachine interface {
	// Load discards the machine's memory and rebuilds it from state. It is called at start, after a
	// snapshot is installed, and with an empty state when the replica has moved to another store.
	Load(state kv.Reader) error
	// Apply executes a committed command deterministically. Its result goes to the local proposer.
	// Group.Read sees each of its writes at once.
	// Nothing modifies command afterwards. A result of type kv.UnknownCommand stops the store.
	Apply(state kv.ReadWriter, command []byte) any
	// Lead is called once this store leads the group and has applied all entries of earlier terms.
	// ctx ends with the leadership. The next Lead is not called before this one has returned.
	Lead(ctx context.Context, group *Group, term uint64)
}

// Errors of Group methods, beside router.NotLeaderError, which means that nothing was appended.
var (
	// ErrOutcomeUnknown means that leadership ended after the command was appended to the log. The
	// next leader may or may not apply it.
	ErrOutcomeUnknown = status.Error(codes.Unavailable, "leadership ended before the command was committed; its outcome is unknown")
	// ErrOverloaded means that the group has too many uncommitted bytes. Nothing was appended.
	ErrOverloaded = status.Error(codes.ResourceExhausted, "the group has reached its limit of uncommitted bytes")
)

// Config configures a Node. Zero values of tuning fields select the defaults.
type Config struct {
	Endpoint      *transport.Endpoint
	DataDirectory string
	// Zone is this store's failure domain, or empty.
	Zone string
	// Stores are the initial stores of a new cluster, this store among them, and the same on each of them.
	// A store that joins a running cluster lists any current stores. A sole store admits only the stores listed here.
	Stores []*wire.Store
	// ShardCount is used only when the cluster is bootstrapped. The default is the least multiple of the number of Stores from 12 on.
	ShardCount int
	// Bootstrap is BootstrapAuto by default, with which an empty store first waits BootstrapDelay for calls.
	Bootstrap      BootstrapMode
	BootstrapDelay time.Duration
	// ListFoundingCommands returns the commands that a shard applies before it serves again after an accepted loss. It may block.
	// Nil means that there are none.
	ListFoundingCommands func(ctx context.Context, groupID uint32) ([][]byte, error)
	// NewStateMachine is called by Run, once for each group from 0 to the shard count, whether or not
	// this store holds a replica of it.
	NewStateMachine func(groupID uint32) StateMachine
	// IsOriginComplete reports whether members, sorted by name, need no chunk of another store. It may block.
	// Nil means that the stores keep no chunks.
	IsOriginComplete func(ctx context.Context, members []*wire.Store) bool
	// GetChunkSize must not block. It may be nil or return nil.
	GetChunkSize func() *wire.ChunkSize
	Logger       *slog.Logger
	Metrics      prometheus.Registerer

	// FailureTimeout is the shortest silence after which a leader is replaced. The default is 140 ms.
	FailureTimeout time.Duration
	// DeadStoreTimeout is the silence after which a store's replicas are rebuilt on other stores, if
	// three others are live. It ends no replica's wait for that store. The default is 2 minutes.
	DeadStoreTimeout time.Duration
	// ResultRetention is this store's proposal for Group.GetResultRetention.
	ResultRetention time.Duration
	// MaxLogBytes bounds the log that a group keeps for a lagging replica. The default is 64 MiB.
	MaxLogBytes int
	// ScrubInterval is the idle time in one background pass over all records. The default is 1 hour.
	ScrubInterval time.Duration
	// MaxVerifiedAtStartBytes is the size of the tables above which a start verifies the buckets in the background. The default is 64 MiB.
	MaxVerifiedAtStartBytes int64
	// TrustDisk lets this store vote without an answer from every peer. It is off because a disk that
	// was rolled back can then lose acknowledged writes. Turn it on for one start, when this store has
	// crashed while another is lost for good. See journal/store-recovery.md.
	TrustDisk bool
	// Abort ends the process when a read finds a damaged block, a compaction gets EIO or a shutdown finds the disk full, and does not return.
	// The default is to panic.
	Abort func(error)
	// FileSystem is the operating system's by default.
	FileSystem vfs.FS
	// DropFrame injects message loss in tests: a frame from one run of the store senderName is dropped if it returns true.
	DropFrame func(senderName string, runID uint64) bool
	// keepsLeadership is for tests that use one Group throughout. A busy machine otherwise causes transfers for speed and balance.
	keepsLeadership bool
}
