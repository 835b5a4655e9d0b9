package lambdaapi

import (
	"bytes"
	"context"
	"encoding/hex"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

// The shards know a version by its ID, and only the catalog has its number.

// resolveVersionNumber gives an invocation of a published version that version's ID. It leaves a number that has ended, so the
// shard answers a known invocation ID, and refuses a new one as for an unknown alias.
func (h *handler) resolveVersionNumber(ctx context.Context, request *invokeRequest) (resolved publishedVersion, _ error) {
	if !isVersionNumber(request.qualifier) {
		return resolved, nil
	}
	state, err := loadState(ctx, h.Catalog, request.function)
	if status.Code(err) == codes.NotFound {
		return resolved, nil
	} else if err != nil {
		return resolved, err
	}
	if version, err := state.findVersion(request.qualifier); err == nil {
		request.qualifier, resolved = hex.EncodeToString(version.Manifest), publishedVersion{version.Manifest, state.getNumber(version.Manifest)}
	}
	return resolved, nil
}

type publishedVersion struct {
	manifest []byte
	number   string
}

// answerDryRun takes the versions of the request's function.
func answerDryRun(w http.ResponseWriter, list *wire.VersionList, request *invokeRequest) error {
	if request.qualifier != "" {
		if _, err := newFunctionState(list, request.function).findVersion(request.qualifier); err != nil {
			return err
		}
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// findExecutedVersion returns the number of the version of state, or else its ID. A known invocation ID may have another version than resolved.
func (h *handler) findExecutedVersion(ctx context.Context, request *invokeRequest, resolved publishedVersion, state *wire.InvocationState) string {
	if len(state.Manifest) == 0 || bytes.Equal(resolved.manifest, state.Manifest) {
		return resolved.number
	}
	return formatNumber(h.numbers.find(ctx, h.Catalog, numberKey{request.function, request.qualifier, string(state.Manifest), state.Generation}), state.Manifest)
}

const (
	maxCachedNumberCount = 16 << 10
	// numberWaitTimeout bounds the wait of a version's first results for the catalog, without which invocations must go on.
	numberWaitTimeout = time.Second
	// numberRetryInterval is the time between the lookups for a version without a known number.
	numberRetryInterval = 10 * time.Second
)

// numberKey has the generation, because a manifest can get another number once its function is deleted or it is no longer retained.
// It has the qualifier, because a version may be tried by its ID before it is published and gets an alias.
type numberKey struct {
	function, qualifier, manifest string
	generation                    uint64
}

// numberCache keeps the catalog off the path of the invocations of an alias.
type numberCache struct {
	mu      sync.Mutex
	entries *simplelru.LRU[numberKey, *numberEntry]
	// unpublishedDelay is added to numberRetryInterval once the catalog has answered.
	unpublishedDelay time.Duration
}

// VersionLister is the part of wire.CatalogClient that has the numbers.
type VersionLister interface {
	ListVersions(context.Context, *wire.VersionKey, ...grpc.CallOption) (*wire.VersionList, error)
}

// VersionNumbers is the cache of one host. It is safe for concurrent use.
type VersionNumbers struct {
	cache   *numberCache
	catalog VersionLister
}

// NewVersionNumbers rarely asks again about a version without a number, because thousands of hosts may call its alias.
func NewVersionNumbers(catalog VersionLister) *VersionNumbers {
	cache := newNumberCache()
	cache.unpublishedDelay = 10 * time.Minute
	return &VersionNumbers{cache, catalog}
}

// Find returns the number of the version that has answered call, or zero.
func (n *VersionNumbers) Find(ctx context.Context, call *NestedCall, state *wire.InvocationState) uint64 {
	return n.cache.find(ctx, n.catalog, numberKey{call.Function, call.request.qualifier, string(state.Manifest), state.Generation})
}

type numberEntry struct {
	// firstLookup ends with the first lookup, or after numberWaitTimeout.
	firstLookup    context.Context
	endFirstLookup context.CancelFunc
	number         uint64
	lookupTime     time.Time
}

func newNumberCache() *numberCache {
	entries, _ := simplelru.NewLRU[numberKey, *numberEntry](maxCachedNumberCount, nil) // The size is positive.
	return &numberCache{entries: entries}
}

// find returns zero if the version has no number, or the catalog has not answered.
func (c *numberCache) find(ctx context.Context, catalog VersionLister, key numberKey) uint64 {
	c.mu.Lock()
	entry, isKnown := c.entries.Get(key)
	if !isKnown {
		entry = &numberEntry{}
		entry.firstLookup, entry.endFirstLookup = context.WithTimeout(context.Background(), numberWaitTimeout)
		c.entries.Add(key, entry)
	}
	if entry.number == 0 && time.Since(entry.lookupTime) > numberRetryInterval {
		entry.lookupTime = time.Now()
		go c.lookUp(catalog, key, entry)
	}
	c.mu.Unlock()
	select {
	case <-entry.firstLookup.Done():
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return entry.number
}

func (c *numberCache) lookUp(catalog VersionLister, key numberKey, entry *numberEntry) {
	defer entry.endFirstLookup()
	ctx, cancel := context.WithTimeout(context.Background(), numberRetryInterval)
	defer cancel()
	if list, err := catalog.ListVersions(ctx, &wire.VersionKey{Function: key.function}); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		entry.number, entry.lookupTime = FindPublishedNumber(list, []byte(key.manifest)), entry.lookupTime.Add(c.unpublishedDelay)
	}
}
